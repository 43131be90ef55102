# Keeping the log for the replicas that need it

## Problem

A relay kept 4 GiB of log whatever its replicas' positions were: 25 to 50 minutes at the benchmark's load, after which a replica
of any size had to seed. A seed's hold was a pin in memory without a limit. A restart of the relay lost it, and with it a finished seed. A hold
that lasted could fill the disk, which stops the relay and so retains WAL on the primary.

## Options

| Option | Outcome |
|---|---|
| Use the durable position in a subscription's reports | Only the relay that the replica reads learns it, so a failover after a long absence still ends in a gap. A catch-up or a seed needs an earlier position than the durable one. |
| A permanent `hold` connection to each relay | A relay of the previous release would never trim its log during a rolling upgrade. It also costs ten messages a second for each pair. |
| Named holds that a replica creates and releases | A crash between the end of the work and the release leaks a hold, which the running replica then renews for good. |
| **One position for each node, which it reports again every 5 s** | Chosen. The replica computes it from its present state, so nothing can leak. A late report only keeps more. |

Nodes are identified by their admin URLs, as for the report of missing nodes. A random ID in the data directory would leave a second hold behind each emptied disk, and
a clone would have to avoid copying it.

## What the first design missed

- **A position must be on disk before it rises in memory.** Otherwise the log is trimmed to the new one, the relay restarts with the old one, and a position before the log's
  start holds nothing. That rule is needed: without it, a replica that has fallen off the log would keep the log at its limit.
- **A hold from the log's start is too early once the log is long.** Beside one absent replica, a table copy would name that replica's position, and lose its hold with it. So a hold advances to its snapshot.
- **Opening a log verified every frame.** At 256 GiB that is minutes in which the only relay serves nothing. Segments beyond the retention now get a summary of their index, so a start reads at most
  the retention and about 25 kB for each further 64 MiB (computed from the seek interval, for a log without streams). Readers still verify each frame.
  Summaries of all frame headers would have been simpler, but frames of 1 to 7 kB make them 1 to 3% of the log.

The index in memory has 40 bytes for each 256 KiB of log: 40 MB at the limit, plus 8 bytes for each frame of a stream.
