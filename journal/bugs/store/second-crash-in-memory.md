# A second crash destroyed a store in memory

An independent tester (a model) killed a backend twice, with a `TRUNCATE` in between. Recovery ended with `PANIC: WAL contains references to invalid pages`.

**Cause.** Recovery by promotion ends without a checkpoint. The next one, again as a standby, checks for missing pages at the point of the first promotion,
before the record that removed the file. A store in memory has no page images that would recreate them.

**Fix.** If no checkpoint has followed a promotion and page images are off, the store runs ordinary crash recovery.

**Test.** `TestSecondCrashWithoutPageImagesRecovers`.

**Cost.** That second recovery waits for a checkpoint in memory.

## A crash during the promotion

A promotion writes the new timeline's history file a few milliseconds before the control file names that timeline. After a kill in between, the rule above chose ordinary crash recovery,
which continued the older timeline. The next recovery as a standby followed the newer one, and ended with `could not locate a valid checkpoint record`. The replica then had to restore its image.

This was found by reading. Stopping the startup process as soon as the history file appeared reproduced it in both of the 2 runs, of 4, that hit the window, and in none of 6 after the fix.

| Option | Verdict |
|---|---|
| `recovery_target_timeline = current` | It would change every recovery, and leave the segment of an abandoned timeline for clones and the file guard to read. |
| **Recover as a standby if the next timeline's history file exists** | Chosen. No transaction has run since the end of the previous redo, so no page can be missing. |

**Test.** `TestCrashDuringPromotionWithoutPageImagesRecovers`.
