# Objects in `pg_catalog`, and edited built-in objects

**Problem.** The primary described nothing in `pg_catalog`. A superuser's `pg_catalog.sqrt(int)` silently resolved to `sqrt(float8)` on a replica, and a function there lost to one of the
same name in `public`. Redefined built-in and extension functions, and `ALTER TEXT SEARCH CONFIGURATION english`, were ignored too.

| Case | Options | Chosen |
|---|---|---|
| New function or operator | Replicate all: apply's SQL has `pg_catalog` as its search path, so an overload could change what its statements mean. Refuse all: compatibility functions such as `nvl` would fail needlessly. | Replicate new names. An overload of a built-in name gets a placeholder that raises the reason. |
| Redefined built-in function | Replaying it would change apply too. A placeholder body does nothing, because the server calls built-in C functions by OID without reading `pg_proc`. | Revoke `EXECUTE`, which the superuser ignores. A seed follows, so that generated columns are checked again. |
| Finding redefined functions in a seed | Comparing all functions fails for a store of a newer version. `xmin` alone also selects each function with a `GRANT`, or marked `LEAKPROOF`. | `xmin` selects candidates, and the store compares what determines results with its own row. |
| Text search objects | `DROP MAPPING` leaves no row with a new `xmin`. | A seed describes all of them, and the store alters those that differ. |

## Failures

- Placeholders were created last, after every retry. In a seed, a view or generated column had by then bound to the built-in overload. These placeholders now come first, or as soon as their types exist.
- The placeholder of an aggregate was a plain function, which returns no rows instead of an error when its input is empty. It is now an aggregate with a final function.
- `proacl = '{}'` has no dimensions, which the privilege check rejects with an unrelated message.
- A replaced function that the store could not bind correctly gave an error that the supervisor took for transient, so apply retried it for good. It now causes a seed.
