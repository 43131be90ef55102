# Indexes and generated columns were computed under apply's settings

Found by an independent tester (a model). With the primary in New York, a partial index on a function with `t >= '2024-01-01'` missed rows on replicas.
In Kolkata on PostgreSQL 18, `AT TIME ZONE 'IST'` gave Israel's time. `JSON_VALUE ... RETURNING date` swapped day and month.

**Cause.** Apply has fixed settings, and each session parses a function's string body anew. PostgreSQL takes the other two expressions for immutable,
like hstore's `populate_record` and the hash of a row with an enum.

**Fix.** The store records the primary's defaults of the settings that change what text means. An indexed function must parse alike under each, and under other time zones and date styles.
An index is left out, and a generated column refuses its table, if it uses an abbreviation that those defaults redefine, or one of the other expressions. A new default and each start check again,
which repairs an upgraded store.

**Rejected.** Applying under the primary's settings: roles can differ, and DDL's text needs the fixed ones. Refusing every abbreviation with two meanings would refuse `EST` and `PST` everywhere.

**Tests.** `input_settings_test.go` of `internal/schema`.

**Cost.** Such indexes are missing and such tables refused. A function with a date constant is parsed at least three more times in each check, which was not timed. Migration 095.

**Still open.** An abbreviation that only a writer's own `SET` redefines, and one that a generated column takes from another column. Refusing the latter would refuse ordinary columns of zone names.
