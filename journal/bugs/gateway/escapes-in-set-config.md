# set_config with an escape took the snapshot

**Found by** an independent tester (a model). `set_config` of JSON with `\u00e9`, as psycopg2 inlines it, counted as the first query. It failed on a stale replica, and a later `SET LOCAL` of a demand gave `72000`.

**Cause.** Any backslash made the statement an ordinary query, because the store might end the string elsewhere than the scanner. Numbers and aliases without `AS` were not recognized.

**Fix.** Only a backslash before a quote can do that. The value may be any constant, and the gateway reads a demand back from the store if it cannot decode it.

**Test.** `TestSettingsWithEscapesTakeNoSnapshot`.

**Cost.** None.
