# Bad values gave exit status 1

An independent tester (a model) found that a bad `--store-setting`, `--replica-index` or `--hba-file` gave 1, so systemd restarted the node forever.

**Cause.** Only errors of the flag parser counted as usage errors.

**Fix.** Nodes mark invalid settings and unreadable configured files with `configerror.ErrInvalid`. An address in use or a locked directory still gives 1, because a restart can succeed.

**Test.** `TestBadValuesGiveExitStatusTwo`.

**Cost.** None.
