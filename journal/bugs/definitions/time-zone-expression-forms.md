# More expressions depended on apply's time zone

Found by an independent tester (a model). Three kinds of generated column or index had other values on a replica than on a PostgreSQL 18 primary with a `TimeZone` other than UTC.

**Causes.** `JSON_VALUE ... RETURNING timetz` was missed, because only the input of that type depends on `TimeZone`. Abbreviations were searched only in constants of type `text`.
They were also compared only by their present offsets, and `KST` had another one in 1958.

**Fix.** `find_input_dependency` knows `timetz`. Constants of `varchar`, `char` and `name` count. `list_ambiguous_zones` also samples the zone twice a year since 1900, so it can miss an offset that lasted less than six months.

**Test.** `TestOtherFormsOfTimeZoneDependencyAreNotEvaluated`.

**Cost.** From PostgreSQL 18, under `Asia/Seoul`, a table whose generated column names `KST` is refused even if it has only recent times, and an index that takes its zone from a column is left out. The zone's full name works.
