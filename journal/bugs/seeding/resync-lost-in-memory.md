# A restart lost a requested resync

An independent tester (a model) restarted a replica with a store in memory while `resync` waited. The table came back with its wrong row, and was never copied.

**Cause.** The request is in no change log, and only the end of the copy required an image.

**Fix.** The request requires one too. A power loss before that image is complete still loses the request, and the command then fails.

**Test.** `TestResyncSurvivesARestart`.

**Cost.** One more image for each `resync`.
