# What the fixes after 76adb19 cost on the main path

`slipstream-lab bench --store-medium disk`: 3 replicas, 40,000 bookings/s and a 5M-row rebill, on the wal source, PostgreSQL 18 and an otherwise idle 32-core AMD EPYC machine.
The runs alternated. caf554f has the earlier fixes, and 1e70278 nearly all. No read failed, and all checksums matched.

| Build | p50 / p99 / maximum lag (ms) | Replica cores |
|---|---|---|
| 76adb19 | 22 / 93 / 393 | 2.50 |
| caf554f | 21 / 91 / 180 | 2.46 |
| 76adb19 | 19 / 61 / 168 | 2.30 |
| caf554f | 19 / 38 / 119 | 2.32 |
| 76adb19 | 18 / 52 / 178 | 2.21 |
| caf554f | 19 / 42 / 112 | 2.37 |
| 76adb19 | 19 / 80 / 348 | 2.21 |
| 1e70278 | 17 / 106 / 298 | 2.14 |
| 76adb19 | 16 / 71 / 304 | 2.03 |
| 1e70278 | 17 / 94 / 193 | 2.07 |
| 76adb19 | 18 / 172 / 485 | 1.95 |
| 1e70278 | 17 / 66 / 166 | 2.13 |

No cost shows beyond the variation between runs. Twelve replicas, pgoutput, seeds and gateway point queries were not measured.

## The discarded build

A build with further speed work existed beside 76adb19. A hung backend stalled it for 20 to 24 s instead of 5, and it refused ordinary tables under load.
Its fixes and its speed work were one change of 420 files, so work started from 76adb19, and single fixes were ported with their tests.
