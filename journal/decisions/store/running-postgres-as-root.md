# Running the store when the node runs as root

## Problem
PostgreSQL refuses to run as root, and the `postgres` account cannot traverse `/root` or a temporary directory with mode
0700. A Unix socket path is also limited to 107 bytes, which a nested data directory exceeds.

## Options (reasoned; only the last was built)
| Option | Why not |
|---|---|
| Refuse with a message | `--data-dir ~/data` as root is the first thing that a user in a container types. |
| `chmod o+x` or an ACL on the parents | Changes directories that are not ours. |
| Ambient `CAP_DAC_READ_SEARCH` | Lets the server read every file of the machine. |
| A user namespace | Blocked by Docker's default profile, and the server would own root's files. |
| `-D /proc/self/cwd` | PostgreSQL 15 and earlier change directory while they resolve their own path. |
| **An inherited descriptor, `-D /proc/self/fd/3/data`** | Chosen. It needs no access to the parents, and clients use `/proc/<pid>/fd/<n>/socket`, which is always short. |

The cost is that `ps` does not show the data directory. Each server's processes carry a `cluster_name` derived from the
directory's device and inode, and that is also how a node finds the backends that a killed predecessor left: process
groups do not work, because every backend calls `setsid`.
