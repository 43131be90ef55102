# A definition's text does not fix its meaning

## Problem

The store created views, policies and expressions from deparsed text, and compared only the user-defined functions that they call. Three inputs gave wrong answers while `status` and `verify` passed:

| Input | Cause |
|---|---|
| `IS DISTINCT FROM`, `NULLIF`, `CASE` and `JOIN USING` on `citext` were case-sensitive, which bypassed a policy. On `hstore` they were refused. | That syntax cannot name its operator, and the store's search path was `pg_catalog`. |
| A view that was uncommitted during a swap of two schemas read the other schema's table. | DDL does not lock the schemas, functions or types that it names. |
| With a 15 primary and an 18 store, the column `system_user` became the function. | Only the primary's keywords were quoted. |

## Options

| Option | Result |
|---|---|
| Copy the node tree and map its OIDs | Not built. Trees differ between versions, and an unmapped field crashes the server. |
| Compare the store's deparsed text with the primary's | Not built. `JOIN USING` has the same text with either operator, and deparsing is not idempotent. |
| Compare `pg_depend` | It omits built-in objects and counts nothing, so it misses a view that also uses the operator elsewhere. It is one of two inputs. |
| **Compare `pg_depend` and the OIDs in the tree** | Chosen. One SQL function lists them on both servers. |

A comparison alone only refuses. Three steps give the right answer:

- The statement runs with the schemas of its operators after `pg_catalog`. A second attempt removes operators' qualifiers: `(citext, int) > (...)` is deparsed with the first operator's schema, which has no `>` for
  integers. A third uses `pg_catalog` alone, because that is how `pg_restore` has created many views. The comparison picks the attempt.
- Bindings carry the names that deparsing used. If one has changed since, the store restores it in its own transaction while it parses. Rewriting the text was rejected: `"a"."b"` can be a column, and a `regclass` constant is a string.
- Deparsing quotes every identifier.

Not compared, because parsing deparsed text moves them: built-in cast functions, the default collation, and types. Functions of initdb and of extensions are compared by name, because 18 added a parameter to `jsonb_strip_nulls`.

Stores of d656498 have no bindings, and nothing local shows what the primary resolved. So a replica asks the primary to describe those objects again, through the log. The first version retried after 10 s, and so served the old
answer for 8 s when it started before the relay had installed its functions. It now retries after 1 s.

## False refusals

| PostgreSQL's regression scripts, one run each | Result |
|---|---|
| 18.6, before and after the comparison was added | Both times 580 tables and 43 views match, and 67 tables and 1 view are refused |
| 18.6, with the temporary tables and views of 12 scripts made permanent, and every comparison logged | 3,054 comparisons, no difference |
| The same with a 15.20 primary and an 18.6 store | 2,695 comparisons, no difference |

## Wrong guesses

- The test of concurrent swaps hung on PostgreSQL 15.20, whose `ALTER SCHEMA RENAME` waits for the creator of a dependent object. 18.6 does not wait.
- Comparing a view's own schema refused a view that had moved, after a seed from a peer. The differential test found that, and the regression scripts did not.
- Quoting broke the search for enum constants in deparsed text, which detects a concurrent rename of a label.
- The scripts of 18.7 crashed an 18.6 primary in `REINDEX CONCURRENTLY`. Use the scripts of the exact minor version.

## Background indexes

`CREATE INDEX CONCURRENTLY` lists older snapshots once, and a reader can import one afterwards, so its index scans missed rows. Waiting for a second list would not cover a reader that exports the snapshot again. A second connection
that holds the build back fails open when it is terminated. An event trigger sets `indcheckxmin` in the build's last transaction, so the planner decides for each snapshot. A build that is not concurrent indexes recently dead rows, and needs nothing.

## Resulting rules and constants

A store creates an object from its SQL text, and then compares the relations, columns, functions, operators, casts and collations that it uses with the primary's. Extensions' operators,
concurrent renames and a newer store's keywords give the primary's result. A difference needs a cast or an overload that was created or dropped after the object, a schema before `pg_catalog` in `search_path`, or a constant whose text is inexact. That is a `NaN` with a sign or a payload, a `upc` with the mark `!`, a `jsonpath` such as `($.a * $.b).abs() + 1`, a PostGIS point of `NaN` coordinates, or a `seg`, `issn`, `box2d`, `box3d` or `spheroid` with more digits than it prints, also inside an array, a row or a range.
A container that may hold one of these is compared byte by byte, so a nested one, or one of the PostGIS types, can be refused although its text is exact.
It is also the declaration or leading newline of an `xml` value, or the parentheses of the `tsquery` `a & (b & c)`, if they are inside an array or a row, or are all that distinguishes two constants.

| Object that differs | Effect |
|---|---|
| View, policy, function | Using it raises the difference. Create it again on the primary. |
| Generated column, partition key | The table is refused. |
| Index | Left out. So is an index that is built in the background and applies `IS DISTINCT FROM`, `NULLIF` or a simple `CASE` to an extension's type. |

A function body that is a string is parsed by the store's version, as your queries are. The function is refused if it has an unquoted name that this version has made a keyword, such as `system_user`.
