# Telling when pgoutput's walsender is saturated

## Problem

One walsender limits pgoutput. A relay said only that its heartbeat was late, and nothing warned before that.

## Options

| Option | Result |
|---|---|
| The process's CPU time | SQL cannot read it, and the relay is on another host. |
| The relay's time in `read` | It also waits while the walsender decodes a transaction that it does not send yet. |
| The backlog alone | It gives no warning, and also grows for a stopped walsender. |
| **Its wait event and `sent_lsn`, in the relay's poll once a second** | Chosen. The share of busy samples in 30 s is the utilization. It is saturated if it is busy and has not reached the previous sample's flush position. |

The first version counted `WalSenderWriteData` as idle, as a wait for the relay. But a walsender at its limit shows that event, because the relay [paces its reads](../sources/pgoutput-reader.md). The status now names the event instead.

At 20,000 bookings a second the first version showed 0.30 after 30 s, while Slipstream's processes on the primary used 0.46 cores, 0.09 of them for polls and heartbeats. Thirty samples have a standard error of about 0.09, so the alert averages five minutes.
