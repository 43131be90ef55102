# A command in an early event trigger reordered columns

**Found by** an independent tester (a model). No release has it: it came with [descriptions by command](../definitions/descriptions-by-command.md).

**Symptom.** A trigger named `01_audit` added a column to each new table. A replica had that column first, and refused a new partitioned table.

**Cause.** The nested command is captured before the outer one. It described only its own catalog rows, as if all earlier ones had been described.

**Fix.** A command describes all rows of its transaction while a user's event trigger exists that can fire before the capture of a command:
one on `sql_drop` or `table_rewrite`, or one on `ddl_command_end` whose name sorts before `0_slipstream_`.

**Rejected.** Finding an event trigger in the call stack: its text is translated, and does not show a function's kind.

**Test.** `TestAddedColumnsKeepTheirOrder`.

**Cost.** With such a trigger, loops of DDL on one object repeat their descriptions, as in the previous release.

**Open.** A column that is added under `event_triggers = off` causes a seed, even if a later command of its transaction alters the same table. The previous release described it then.
