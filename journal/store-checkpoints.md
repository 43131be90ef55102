# The store's checkpoints: lag against recovery time

## Problem
With a 2.5M-row rebill, three replicas had a p99 of 69 to 81 ms. With 5M rows five runs gave 383 to 843 ms, and one reached 2.4 s. The plot showed
a peak of 300 to 500 ms every 13 s, the interval of the stores' checkpoints, and one of 1 to 2 s just after the rebill's commit. The primary's own commits
slowed at the same time (p99 82 to 129 ms against about 20 ms), so the shared disk was stalling.

The likely cause of the last peak is that the first scan after the commit sets hint bits on the whole table, and with data checksums each page then
goes to the WAL as an image. Checkpoints were 6 s apart then. This was not confirmed by a run without checksums, which detect damaged disks and stay on.

## Options
| Store settings | p50 / p99 / max (ms), 5M rows | Recovery after SIGKILL late in the rebill |
|---|---|---|
| `max_wal_size=1536MB` (default) | 33 to 40 / 383 to 843 / 1,021 to 2,374, five runs | 35.7 s |
| `max_wal_size=8GB`, `wal_compression=lz4` | 34 / 77 / 160, one run | Not measured |

The two settings were not measured apart. The default stays: recovery already takes 36 of the 60 s that P3 allows, and five times the WAL would
probably exceed them. A promise comes before speed.

## Wrong guess
I lowered `max_wal_size` from 2 GB to 1.5 GB to fit twelve stores into 60 GB. It did not fit them ([twelve replicas](twelve-replicas.md)), and it made the checkpoints more frequent.

## Next to try
`wal_compression` alone; 3 or 4 GB with the recovery time measured; `backend_flush_after`, so that a checkpoint's `fsync` finds less to write; checkpoints of
stores that share a disk at different times.
The size guard also syncs the relation files after each checkpoint, and was added between the 2.5M-row and the 5M-row runs: time it by itself.
