# A plain PostgreSQL server is the router's oracle

## Problem

The router passed its differential tests and fault runs, and independent tests still found 87 bugs. Those tests had one routed session, whose oracle was a replica or the router's own primary, and statements whose text showed their effects.

## Decision

`TestRouterAnswersLikePostgreSQL` interleaves six sessions on pools of two, with and without `--primary`, and mirrors each on a separate server. One request runs at a time, so a seed nearly always repeats.
Every subsequence of an episode is valid, so a failure can be minimized. It permits no refusal: a request that blocks shows that an idle session holds a connection.

With two seeds of 150 steps, 17 of its 27 subtests failed on 4bb018a. Among the causes were another client's custom parameter, random seed and `%ROWTYPE`, an `UPDATE` by a replica's `ctid`,
a lost statement, a read that waited for an unrelated lock, and closed cursors that exhausted the pool. Six of the 17 were mistakes of the test or harmless differences, listed below.

## What failed

- With all definitions in one fixture, an unused trigger function pinned every writer, and every subtest failed for that one reason. Each generator now creates its own.
- `ORDER BY` did not fix which rows precede an error, because the plans differ.
- A gateway and PostgreSQL make some checks in different orders: in a failed transaction, for a write in a `READ ONLY` one, and for the arguments of an empty statement. The test avoids or equates those.
  It also omits `DISCARD ALL` beside another statement, which a gateway accepts, and `COMMIT AND CHAIN` after an error, where PostgreSQL forgets `READ ONLY`.

Six further seeds of 250 steps on the fixed router, 40,500 steps in all, showed one difference twice: a gateway refuses the Describe of a statement without a result in a failed transaction. The test now omits that too.
