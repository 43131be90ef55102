# What is known about the unexplained errors and slow recoveries

Earlier fault runs left these open. Their logs and machines were not available, so each was tried again where one machine allows that.

| Observation | Attempt | Result |
|---|---|---|
| [`could not import the published snapshot`](../../decisions/testing/faults-under-load.md) | One client read for 8 s while the snapshot exporters were terminated 12 times. | **Reproduced:** 2,406 of 62,723 reads, and none of 67,021 without the fault. A snapshot ends with its exporter, and stays published until the next one. The error is the retryable `40001`, and is unchanged. |
| [A deadlock of a reader and apply](../../decisions/testing/independent-check.md) | A reader locked two tables in one order, while ten commits altered them in the other. | Not reproduced: the gateway revoked the reader's snapshot first. So that cycle alone is not enough. The monitor would also have to be late by `deadlock_timeout`. |
| [A small table at 36 times its size](../../decisions/store/store-vacuum.md) | Only the earlier figures were read. | The fillfactor 10 explains a factor of 10, and the store had completed no vacuum while the primary's ran every 5 s. Not confirmed. |
| [A relay's recovery of 232 s](../../decisions/testing/power-loss.md#the-late-relay) | Likewise | It read 10 to 22 MB/s beside a load of 16, also before its fault, so it had almost no spare capacity. The reason for that rate is unknown. |
| [102 s after a hang](../../decisions/testing/independent-check.md), and [two timeouts with twelve stores](../../decisions/store/store-in-memory.md) | Likewise | In all three the host withheld much CPU time. A second cause is not ruled out. |

The 73 s of redo on a slow disk, and the wait of a new relay or a seed for an open transaction, have known causes and are unchanged.
