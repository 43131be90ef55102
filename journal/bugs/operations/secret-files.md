# Each secret file had its own reader

**Symptoms.** A rotated password in `--primary-file` was ignored, so replicas went stale at the next reconnect. A byte order mark joined the relay token, and broke PEM files.
A reader password in Latin-1 made the store return `22021`, which counted as a reason to seed: the replica deleted an intact store, and seeded in a loop.

**Cause.** Five places read such files, with four sets of rules, and only certificates were read again.

**Rule.** Package `textfile` reads them all, and its `Reloader` reads again at each use and keeps the last valid content.

| Option for the primary's password | Verdict |
|---|---|
| Use the whole new DSN | Rejected. The guard against former primaries is keyed by the hosts, and a new host would get a guard without its stored timeline. |
| Pass a credential source instead of a DSN string | It changes every function that takes a DSN, for one field. |
| Set the password in pgconn's `AfterNetConnect` hook | Chosen. It also covers configurations that are parsed once and kept, and the passfile. |

**Wrong guess.** Validating UTF-8 at the start seemed enough. But the store takes the password in the database's encoding, and `€` in UTF-8 is not valid EUC_JP.
That error now ends the process with status 2 and keeps the store.
