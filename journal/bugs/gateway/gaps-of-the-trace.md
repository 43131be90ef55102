# What the trace and the list of unavailable objects missed

An independent test ran each refused query through every wrapper (`DECLARE`, `COPY`, `PREPARE`, `OPEN`, `query_to_xml`, dynamic SQL, a parallel
worker) and compared the result with the primary's, on 15 with pgoutput and on 18 with the WAL decoder.

| Input | Result | Cause | Fix |
|---|---|---|---|
| `DECLARE` on a policy with `xmin`, or on a view of large objects or `pg_authid` | No rows instead of one, 0 instead of 1, a false `rolsuper` | `DECLARE` calls the rewriter directly, so only its unexpanded tree is printed. | Its plan is traced. Without a plan, a relation whose definitions can read such data is refused. |
| `SELECT * INTO r FROM t; RETURN r.xmin` | 5230 instead of 2731 | A record keeps its row's header, and the tree has only a parameter. | A parameter of type `xid` or `cid` whose expression has such a field is refused. |
| `COPY pg_authid TO STDOUT` | No refusal | `COPY` of a table has no tree. | The query that precedes it selects every column. |
| `RAISE LOG '%', text` with a report's prefix | The trace ended, or the client got SQLSTATE `00000`. | Only the text identified a report. | A report has a SQLSTATE. |
| A superuser's `LOAD`, `CHECKPOINT`, `COPY` to a file, denied `SET ROLE` or library parameter; `SHOW slipstream.*`; a handler in a computed `DO`; a computed `regtype` | The handler's fallback | They were not in the list. | `codePatterns` applies to sources and to traced commands alike, and every `DO` block is traced. |
| A `DO` block that lowers or resets `client_min_messages` under a lossy encoding | The handler's fallback | Only functions were inspected. | The same. |
| A misspelled `SET slipstream.x` in a function | Ignored | Placeholders cannot be listed. | The same. |
| A refusal after a large result in a pipeline | 525 of 3,000 earlier rows | The record preceded the responses. | Findings wait while a statement without a handler, trace or assignment precedes another one. |

No text broke or forged a record of another session, and no tree reached `postgres.log`, also after a crash of the store or of the replica.

**Wrong guesses.**

- The trace alone cannot find a function's `SET`: `DISCARD PLANS` keeps the cached plans of such commands. So a misspelled name in a
  source counts whether or not its branch runs.
- Refusing each `SET ROLE` of a superuser under a handler would break ordinary code. It counts only for a built-in role, or while some superuser cannot assume every role.

**A missing locale in a `DO` block or computed SQL** gave the handler's fallback. Its lookup fails before any tree exists, and the primary did not describe the collations of `initdb`.
It was first left open, because a standby on that machine also raises an error that the handler catches. But the SQLSTATEs differ, and a standby raises none if the expression does not use the collation.

| Option | Outcome |
|---|---|
| Search the text for `COLLATE "name"`, as was done for functions | It misses SQL that comes from a parameter or a table, and refuses a name that the primary lacks too. Removed. |
| Rows in the store's `pg_collation` for the primary's locales | A standby's error, and no refusal. But definitions could use them, and fail during apply. Not built at first. |
| The database's description lists the primary's locales, and those that the store lacks are missing names | No error is hidden. But two machines with different ICU versions always differ in unused locales, and then each handler around computed SQL or a cast such as `::regtype` was refused. |
| Count the scans of `pg_collation`'s name index in the transaction | The catalog cache keeps a failed lookup, so only a session's first one shows. Not built. |
| Used for a time: that list, but a missing locale counts only if the statement or its definitions have `COLLATE`, `regcollation` or a handler for `undefined_object` | Ordinary computed SQL runs. A `COLLATE` that comes from a table or a parameter is missed. `WHEN OTHERS` then runs as on a standby without the locale, except that its SQLSTATE differs and that it also runs if nothing uses the collation. |
| Refuse only if a handler has run, which `log_min_messages = debug5` shows | Not built. It cannot tell that error from another, so it refuses the usual `try_cast` on such a replica. |
| **Chosen:** rows in `pg_collation` with a locale that does not exist (`locales.sql`) | The lookup succeeds, and the tree has the placeholder's OID. That is exact: `SELECT try(body) FROM note` is refused, while computed `COLLATE "C"` and `::regcollation` run. |

An event trigger fails each command that makes a definition depend on a placeholder, as the lookup did. It exists only on such a replica. Two paths ran no such command, and each cost a seed in the test:
the trial of a column's type was a `SELECT`, and a concurrent build commits its index before it fails, so a later `TRUNCATE` failed too.
A C library that accepts every locale name gets no placeholders. Its missing locales count as missing names, which refuses each handler around computed SQL. That was not run.

**A client could end its own trace,** with `slipstream.end_trace()` or a `RAISE LOG` with the report's SQLSTATE, and a policy then used the store's `xmax`.
Privileges cannot prevent it, because the gateway calls these functions as the client's role. Each mark now ends with a random key of the session, and one
without it fails the statement with `0A000`. The key is a parameter, so `pg_stat_activity` does not show it. The context of an error showed it
under `log_parameter_max_length_on_error`, and a notice did under `log_statement`. Both are now dropped for the statements that have it (`TestClientCannotReadItsTraceKey`).

**A client could assign the gateway's instructions to the store,** such as `slipstream_store.shows_catalogs`. Those two prefixes now count as misspelled settings, whose checks
already cover every way to assign one (`TestClientCannotAssignAnInternalSetting`). A client that sends the first query of `pg_dump` is still taken for it.

**Tests.** `traced_commands_test.go` and `TestHandlerCannotHideADeniedCommand`, `TestHandlerCannotHideAMissingLocale`.
