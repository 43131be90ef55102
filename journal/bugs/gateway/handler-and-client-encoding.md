# A narrow client encoding let a handler hide a refusal

**Found by** an independent tester (a model). Under WIN1252, a function with `WHEN OTHERS` whose statement contains `Łódź` returned its fallback for an unreplicated table.
A developer (a model) got the same from `set_config` of a demand, and from `RAISE DEBUG` beside dynamic SQL.

**Cause.** The gateway learns of a [caught refusal](caught-guard-error.md) from a notice. Its context has the statement, whose conversion raises another error before the notice is sent.
The trace of dynamic SQL also lowered `client_min_messages`, so the store converted messages that the client had not asked for.

**Fix.** The store sends the notice from a function with `SET client_encoding = SQL_ASCII`, and then again in the client's encoding. If the second is missing,
the gateway reports the first, with `?` for each byte that is not ASCII. Under such an encoding, dynamic SQL is traced only if it has a word such as `NOTIFY` or `xmin`.
A trace cannot avoid the conversion. So a statement with the word `xmin` and a handler is refused if it can reach a function or a column name that does not convert.

**Test.** `TestNoticesOfTheStoreNeedNoConversion`, `TestTraceThatCannotBeConvertedIsRefused`.

**Cost.** Under such an encoding, a `NOTIFY` whose keyword is computed has no listener instead of failing, and each statement with `xmin` and a handler scans the catalogs.

**Remains**, by reading. A parallel worker cannot set the encoding, and its leader converts the notice. A trace can also get such a character from a row, through dynamic SQL.
