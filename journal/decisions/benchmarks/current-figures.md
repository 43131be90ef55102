# The current figures, beside their goals

All runs had a 32-vCPU AMD EPYC virtual machine with 128 GiB and one disk to themselves, and PostgreSQL 18.6. Its host had other tenants.
*Steal* is the time in seconds that all virtual CPUs together waited for the host's during a run, set-up included. Lag is p50 / p99 / maximum in milliseconds.

## The main job

| Run, in order | Build | Seed | Lag | Standby | Commit, p99 | Rebill | Cores: replica; standby | Steal |
|---|---|---|---|---|---|---|---|---|
| `full` | bbbd2b3 | 2489145213 | 91 / 549 / 1,108 | | 148 | 106 s | 1.89 | 14.6 |
| `full` | 5aafa454 | 2240852043 | 70 / 305 / 581 | | 71 | 100 s | 1.90 | 3.5 |
| `full` | bbbd2b3 | 3222757996 | 62 / 279 / 781 | | 45 | 84 s | 1.82 | 1.2 |
| `full` | 5aafa454 | 1036322379 | 43 / 133 / 277 | | 31 | 81 s | 1.79 | 1.4 |
| `full` | bbbd2b3 | 136107005 | 55 / 189 / 524 | | 35 | 76 s | 1.77 | 0.9 |
| `full` | 5aafa454 | 3514992002 | 41 / 121 / 247 | | 30 | 77 s | 1.76 | 0.9 |
| 3 in memory | 5aafa454 | 343364098 | 17 / 31 / 104 | 13 / 24 / 57 | 8 | 60 s | 1.81; 0.84 | 0.5 |
| 3 on disk | 5aafa454 | 2746419857 | 23 / 505 / 1,155 | 18 / 509 / 684 | 335 | 62 s | 1.96; 0.90 | 0.9 |
| 1 on disk | 5aafa454 | 2797942382 | 18 / 33 / 92 | 13 / 25 / 79 | 7 | 57 s | 1.85; 0.86 | 0.2 |
| 3 in memory | 5aafa454 | 4170260555 | 19 / 34 / 88 | 13 / 27 / 45 | 9 | 63 s | 1.75; 0.93 | 0.7 |
| 3 on disk | 5aafa454 | 2302459448 | 22 / 367 / 591 | 17 / 499 / 707 | 288 | 65 s | 1.92; 0.91 | 0.9 |
| `orders` | 13076af9 | 274375749 | 87 / 218 / 306 | 18 / 296 / 317 | 12 | 29 s | 2.97; 1.03 | 11.3 |
| 3 in memory | 13076af9 | 550986120 | 19 / 34 / 71 | 13 / 26 / 37 | 9 | 66 s | 1.72; 0.89 | 9.1 |
| `orders` | 13076af9 | 1298662012 | 78 / 267 / 607 | 16 / 186 / 529 | 46 | 23 s | 2.66; 0.90 | 0.2 |
| `orders` | 13076af9 | 3416031565 | 77 / 172 / 253 | 15 / 55 / 151 | 11 | 23 s | 2.55; 0.91 | 0.2 |
