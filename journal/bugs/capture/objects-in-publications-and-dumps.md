# Users' publications and dumps include Slipstream's objects

**Found by** earlier work, which documented it. It is not fixed. A subscriber of a `FOR ALL TABLES` publication stops on Slipstream's tables, and a restore that excludes their schema or runs as an ordinary role reports errors.

| Attempt, on PostgreSQL 18 | Result |
|---|---|
| Tables in `information_schema` | `FOR ALL TABLES` includes them too. |
| Unlogged tables | No publication accepts them, so pgoutput would carry no heartbeat and no schema change. |
| All objects as members of extension `plpgsql`, which `pg_dump` omits | The lines of a dump that name Slipstream fell from 3,486 to 63. But publications cannot be members, so they stay in the dump, and every earlier `--clean` dump then fails at `DROP EVENT TRIGGER`. |

Logical messages would avoid the tables. But any role can write one, both sources would need a new format, and the tables of the set-up's state would remain. That was not built.

**Fixed on the way.** A restore under another `application_name` is now [recognized](paused-restore.md).

**Test.** `TestKnownIssueOwnObjectsReachPublicationsAndDumps`, expected to fail.
