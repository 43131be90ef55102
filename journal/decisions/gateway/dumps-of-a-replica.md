# Refusing only the dumps that would be incomplete

## Problem

`pg_dump` of a replica exited 0 without triggers, `CHECK`, identity and, before 18, foreign keys. It dumped a materialized view as a table. A dump of data failed on sequences.

## Options

| Option | Verdict |
|---|---|
| Refuse `application_name = pg_dump` | It refuses dumps of data, and a connection string defeats it. |
| Let the guard of `pg_trigger` fail the dump | A dump of data reads that catalog too, and most omissions are no triggers. |
| A guard on `pg_attrdef`, which only a schema dump reads | The statement logs of 14, 15 and 18 showed that `pg_dump` skips that query if no table has a default. `pg_dump -s -x -t plain` then has no query that a dump of data lacks. |
| Recognize `pg_dump` by its queries, and edit them | Chosen. With `atthasdef` always true, each schema dump queries the defaults of exactly the tables that it dumps, and that query is the place to refuse. |

The same edits give a dump of data the primary's `relkind` and `relpersistence`, and hide the schema `slipstream`. The edits match the text of `pg_dump` 14 to 18. The differential test fails on a version whose text differs.

What a dump would lack is mostly unknown to the store: a comment on a function, default privileges, an event trigger. Capturing those would cost every DDL command or every probe, and some fire no event trigger.
So the replica asks the primary once for each schema dump. The query lists the kinds that a store reproduces, and counts everything else. Triggers, `CHECK` constraints and indexes are also checked in the dump's own snapshot.

## Recognizing `--table`

At first one comment on a function also refused the dump of one table.

| Option | Verdict |
|---|---|
| Look for the query of the option's pattern | `--exclude-table` and `--exclude-table-data` send the same query. |
| Prove it from a table that no pattern matches and that is not dumped | It needs the patterns' results, and fails for `--table='sales.*'`. |
| Present one array type of each schema as a domain | Chosen. `pg_dump` writes nothing for it, and queries its constraints exactly if it dumps that schema's objects. If the edit does not match, the dump counts as a whole one. |

## Dumps that succeeded and differed

A comparison with standbys of 15 and 18 over about 80 schemas and options found these. Each came from an object that the store has in its own form.

| Difference | Rule |
|---|---|
| Each archive, and `--create`, had about 100 settings of the role `slipstream_store`, and lacked the database's comment and connection limit. | The database's definition comes from the primary's answer. Refusing it instead would refuse every archive of a database with a `GRANT CONNECT`. |
| With `pg_stat_statements`, `dblink` or `pg_buffercache`, it had grants to the replica's own roles. | The present privileges of extensions' objects count as their initial ones, and a change on the primary is an omission. |
| Grants on types and built-in objects, `DEPENDS ON EXTENSION`, an extension's comment and its added members | They are omissions. |

## Limits

- An omission that the primary has removed since the dump's snapshot is not seen, unless it is one of those three.
- An omission that belongs to no table refuses every schema dump without `--table`, also one whose `--schema` leaves it out.
- `--section=data` reads the definitions, and so counts as a schema dump.
- A dump without tables, functions and types is recognized only by its query of column privileges.

## Changed contract

A schema dump that used to succeed with omissions now fails. Reading `pg_db_role_setting`, four columns of `pg_authid`, and `pg_trigger` while the primary has a trigger gives `55000`.
The guard of `pg_trigger` is moved on and off the catalog, and does not test a condition: a cached plan would keep the condition's old result.

## A dump that selects no object

It sends no query that a dump of data lacks, so it was not checked, and could lack a schema's comment or default privileges. If a dump of a whole schema has to fail, the list of types now has an enum in each schema.
`pg_dump` queries its labels only for a definition, which causes the refusal. Supplying the comment instead would have left the other omissions. The cost is that every dump asks the primary, which one of data does not need to answer.
A dump of data still succeeds without the primary. It took 0.4 to 0.8 s with the primary down, and 5.4 to 5.7 s with it paused, which is the connect timeout; 0.2 s before.

## Resulting rules and constants

| The schema dump | If it has |
|---|---|
| Succeeds | Only schemas, extensions, tables, keys, indexes, sequences, views, functions, policies, enums, composite types, plain domains, owners, privileges, comments on relations and columns, and the database's settings and comment |
| Fails if it includes the table | A trigger, rule, `CHECK` or exclusion constraint, default with a user-defined function, storage parameter, replica identity, inheritance, partitioned index, extended statistics, or an excluded or replica-only index. A materialized view, or a foreign or unlogged table. |
| Fails without `--table` | Any other object or comment in the database, such as an operator, a domain's constraint, a publication or default privileges. A function or type that `PUBLIC` may not use, or changed privileges on a built-in or an extension's object. |
| Always fails | An unlogged sequence, an object that the replica could not create, or one that `ALTER EXTENSION` has added or removed |
