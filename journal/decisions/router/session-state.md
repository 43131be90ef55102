# Which state a backend may pass on

## Problem

Two dozen independent tests of 4bb018a had three causes. The router listed the state that is dangerous to share, it found that state in SQL text, and one match in a database counted for every session.
A miss leaked or lost a value, and a false match pinned every client.

## Decisions

**A backend of the primary serves one session.** No gateway sees it, and the random seed, placeholders, compiled functions, local buffers and libraries all survive `DISCARD ALL`.

| Option | Verdict |
|---|---|
| A longer reset, and more patterns for what it misses | Each test found another case, and a C library's state has no pattern. |
| Pin every session that may have such state | It exhausts the pool, which was the other half of the bugs. |
| **Close the backend, and reuse its slot** | Nothing can leak, so a guess from text can only lose a value. A full pool costs a login for each hand-over. |

**On replicas, the gateway alone discards plans.** It sees the client's assignments, the router's restorations and the store's reports, while the router saw only committed settings.
It lists the parameters that cannot reach a plan. Discarding at every hand-over would be simpler, but nearly every request of a busy pool is one.

`DISCARD` takes a snapshot, so it cannot precede a `SET` in a block that has yet to import one. It follows instead, before the next analysis or query.
A session whose own prepared statement is analyzed again by that gets its constants under the present time zone, as after any invalidation in PostgreSQL.

**Compiled functions bind a connection only if they can differ.** That needs a variable whose type's name exists in two schemas, a user's type after DDL, or a backslash under another string syntax.
If a name exists in one schema only, a session that lacks it in its path can get a result where PostgreSQL would raise an error; the function's queries are still planned for that session.
A session that changes its path inside a request can meet such a connection once. Its request is then repeated, and from then on it takes only connections without such functions.

**Defaults are restored as startup options, not with `SET`.** `RESET` then returns to the login's value, and nothing changes in the exports.

## What failed

- A private connection for each caller of a schema-dependent function needed no change of the protocol. But an `audit.orders` beside `public.orders` is enough for that, and 16 clients on 4 connections fell from 6,298 to 160 calls a second.
- The router first marked an Attach as sent when it had built it. It often builds one that it drops, so every session looked like the previous one, and no plan was discarded. The existing tests caught that.
- Probing every name that is read also finds the custom parameters of `postgresql.conf`. As settings of a session they would no longer follow a reload, so the export compares them with their reset value.
- Treating a client's strings as code for pins was dropped: stored text with `setseed(` would pin its writer. They only add names to probe.

## `currval` and `lastval`

No way was found to move them to another backend. These were run on PostgreSQL 18:

| Attempt | Result |
|---|---|
| `setval` to the saved value, then `setval(..., false)` to the sequence's own | It restores `currval`, but another session's `nextval` in between would repeat a value. |
| `ALTER SEQUENCE ... RESTART`, `setval` and `ROLLBACK` | It restores `currval` and keeps the sequence, but needs its owner, and a `ShareRowExclusiveLock` that blocks every `nextval`. |
| `nextval` of a temporary sequence | It restores `lastval` only while that sequence exists, which writes catalogs and pins the session. |

So the router only avoids the loss: it holds the backend of a session that uses them for 1 s after a write, and closes it last. The remainder is an error, and a known issue.

## Cost

pgbench for 3 s against 4bb018a and the build with these changes, three times alternately. The primary, a relay, one replica, the routers and pgbench shared four cores of a busy machine, whose load average was 35 to 54 on 32.
The new build also had the router's other fixes of that day, so the small differences cannot be assigned to a rule. PostGIS was installed. Figures are transactions a second.

| Workload | 4bb018a | New | Probable cause |
|---|---|---|---|
| 8 writers, 10 connections to the primary | 18,552; 15,128; 21,538 | 16,456; 14,412; 16,681 | |
| 40 writers, 10 connections | 13,515; 12,187; 11,612 | 4,601; 6,423; 3,101 | About 300 logins instead of 80 |
| 40 writers that pause for 20 ms, 10 connections | 824; 874; 800 | 233; 221; 223 | A login for most transactions |
| One client that writes and reads | 82; 86; 89 | 71; 76; 76 | A complete export each time |
| One client that logs in for each query | 46; 44; 51 | 30; 34; 32 | The wait for the primary's latest commit |
| 16 readers, 4 connections to the replica | 21,287; 23,577; 23,640 | 21,436; 20,155; 23,787 | |
| The same with PostGIS functions | 5,391; 6,193; 7,023 | 6,001; 5,351; 6,142 | |
| The same with a `%ROWTYPE` function, one tenant | 10,095; 7,171; 8,709 | 7,865; 7,345; 6,433 | |
| The same with `SET LOCAL app.tenant` | 3,118; 3,381; 3,133 | 2,531; 2,606; 1,929 | Not found; they open equally many connections. |
| The same with `SET LOCAL work_mem` | 3,706; 3,210; 3,434 | 2,668; 2,586; 2,417 | A discard at each hand-over |

In the primary's log of one hand-over, the login took 4.8 ms, the queries for its identity and its defaults 2.2 and 1.6 ms, and the first export 4.6 ms. A later export took 2.9 ms, and the check of the role 1.2 ms.
**An application with more writing connections than `--primary-pool-size` is therefore up to four times slower than before.**
