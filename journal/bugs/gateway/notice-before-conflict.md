# A notice revealed rows before its query's conflict

Found by an independent tester (a model). One commit redacted a value and granted its table. An older transaction raised the old value
as a notice in a `DO` block, received it, and only then got 40001.

The gateway looked for conflicts before each row and error, but not before a notice. `relayNotice` now does so too.

Test: `TestNoticeOfAConflictingQueryIsWithheld`. Cost: none measured.
