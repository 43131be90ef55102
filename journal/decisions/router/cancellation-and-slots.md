# A watchdog, and errors that the server raises

## Problem

A session reads one socket at a time. So it missed a client that left during a write, a backend that ended during an idle transaction, and a cancel request between two of its waits.

## Decisions

**One goroutine polls the unread sockets every 100 ms.** A reader goroutine or a read deadline for each wait would have cost every request a wakeup or a timer; neither was built.
The watchdog makes one system call for each borrowed connection, and for each request that has lasted a whole interval.

**It passes a client's end on as a half-close, and not as a cancel request.** PostgreSQL lets a dead client's statement finish unless `client_connection_check_interval` is set, and the router does not know that setting's defaults.

**A request that is canceled before its write fails on the server,** by a Describe of a missing statement whose error the router replaces. The transaction, its savepoints and a pinned connection then have PostgreSQL's own state.

**`pg_cancel_backend` with a login's process ID runs on the server first.** Its warning names the ID, whether that was a constant or a parameter, and proves the privilege to call the function. The router then acts, and changes the result.
It does so only for a statement that is nothing but the call, because it could not correct another one's result.

## Cost

The router of 4bb018a, and one with these changes, lazy statements and the other routing rules of this release, in front of the same replica. `pgbench -S -c 1`, three alternating runs on 4 CPUs of a machine with a load average of 49.

| Mode | 4bb018a | Now |
|---|---|---|
| simple | 187, 188, 197 µs | 219, 185, 208 µs |
| extended | 256, 221, 210 µs | 214, 206, 193 µs |
| prepared | 173, 177, 174 µs | 165, 154, 181 µs |

The differences are within the noise. The watchdog's walk over all sessions was not measured with many clients.
