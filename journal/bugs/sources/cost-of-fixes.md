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

No cost shows beyond the variation between runs. Seeds were not measured.

Three more alternating runs each compared 76adb19 with 649f479, which lacks only two small fixes. All checks passed, but the lag's percentiles were not recorded.
A replica used 1.95 to 2.15 cores, against 1.86 to 2.36 for 76adb19.

## Twelve replicas

`bench full`, with stores in memory, on such a machine. All checksums matched.

| Build | p50 / p99 / maximum lag (ms) | Refused reads | Wait for the host's CPUs (s) |
|---|---|---|---|
| 76adb19 | 172 / 1,363 / 8,296 | 125 | 118 |
| e72c3f6 | 122 / 568 / 1,506 | 0 | 31 |
| 76adb19 | 73 / 271 / 624 | 0 | 11 |
| e72c3f6 | 60 / 308 / 921 | 0 | 2 |
| 76adb19 | 67 / 193 / 431 | 0 | 2 |
| e72c3f6 | 71 / 376 / 1,158 | 0 | 2 |

In the four undisturbed runs the fixes left the median and the CPU time as they were, but the p99 and the maximum were higher. The cause was not looked for.

## pgoutput and point queries

Three alternating runs each, on separate CPUs of one machine: `bench --source pgoutput --store-medium disk --replicas 2 --rate 2500 --rows 300000 --duration 20s` on 16,
and `bench reads --duration 4s --rows 200000 --clients 8` on 8.

| Figure | 76adb19 | 33218b9 |
|---|---|---|
| Median lag on pgoutput (ms) | 11.0 to 11.6 | 17.5 to 18.1 |
| Its p99 | 195 to 392 | 122 to 436 |
| Point queries a second | 36,300 to 39,800 | 36,500 to 39,700 |
| Their share of a direct TCP connection | 98 to 104% | 93 to 95% |
| Median `min_lsn` read (ms) | 6.7 to 7.5 | 9.0 to 10.1 |

## The discarded build

A build with further speed work existed beside 76adb19. A hung backend stalled it for 20 to 24 s instead of 5, and it refused ordinary tables under load.
Its fixes and its speed work were one change of 420 files, so work started from 76adb19, and single fixes were ported with their tests.
