# Which statements a replica may run for a router

## Problem

A statement ran on a replica unless a word marked it, or the replica refused it. So [writes were lost](../../bugs/router/hidden-writes-run-on-replica.md), and clients of the primary got
a replica's [row locations](../../bugs/router/ctid-of-another-server.md) and [OIDs](../../bugs/router/replica-describes-the-server.md). Each fix had added a word to a list.

## Options

Only the last one was built.

| Option | Objection |
|---|---|
| Add words | A stored tree has none, and the list has no end. |
| One more bit in the gateway's effects, and a trace where it is set | Those words include strings and columns, so `version` needs a trace. A trace has no branch that did not run, and a cached plan has none at all. |
| Send every `VOLATILE` function to the primary | It is the default, so a policy's `get_tenant()` often has it. And a `STABLE` function can write through a callee, so bodies need a check anyway. |
| **A graph of references, from tokens and stored trees** | Overloads share a verdict. |

The built-in part comes from the store's `pg_proc` and about 110 names, so a function of a later version counts as unsafe. The gateway decides, because it knows the revision of its catalogs.
It sends the router the names of the calls that may write, so that those need no replica. That replaces a list which the router read on the primary.

A routine in SQL or PL/pgSQL passes by its body, whatever its volatility. One that is `VOLATILE` and has a loop does not: on the primary it can wait for another session's commit.

Catalog reads keep working during an outage: the router asks for their refusal only while it expects to reach the primary.

## What failed

- **All of PostGIS went to the primary.** Its index and aggregate support functions in C are `VOLATILE` by default, and the first version gave their verdict to `geometry`. They no longer count.
  Beside PostGIS with topology and raster, pgvector and eight contrib modules, the `ST_` functions that still move are those that edit a topology, some of raster, `ST_FindExtent`, `ST_ClusterKMeans` and `ST_GeneratePoints`.
- **Topology's overloads**, as of `ST_Simplify`, have dynamic SQL. They belong to the type `topogeometry`, as its cast does, and not to the name. A value of that type that no name leads to, such as `ROW(...)`, escapes this.
- **One character stood for an operator**, so a user's `@@@` moved every query with `@>`. It is now three.
- **Casts and domains passed unchecked.** The store wraps their functions in its own schema, which the first version skipped.
- **`inet_server_port()` moved**, which is how people check where a read runs. It describes the connection, like `inet_client_port()`, and stays.

## Cost

One client ran pgbench for 3 s through a router, with one replica and `synchronous_commit = off`, all on four cores. The machine was busy, with a load average of 60 to 85 on 32 cores.
The builds alternated, and the new one has the router's other changes too. These are the medians of three runs, in µs:

| Statement | 4bb018a | New, with `--read-your-writes session` |
|---|---|---|
| Prepared point query | 174; 148; 181 | 129; 185; 187 |
| Simple point query | 168; 161; 192 | 141; 218; 203 |
| Function that writes | 236; 252; 250 | 200; 243; 281 |
| View over a catalog | 213; 235; 230 | 1,928; 2,926; 3,364 |

The first three differ by less than the noise. The view first waits for a replica to reach the previous read's position on the primary, and is then refused there. A query that names a catalog goes to the primary at once.

With those extensions, the first load of the graph took 72 ms, and a later one 28 ms. One follows each schema change, and a routed statement waits for it.
