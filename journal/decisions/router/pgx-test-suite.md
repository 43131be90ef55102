# pgx's test suite through a router

## Problem

The router's own tests come from people who know its design. A driver's suite knows only PostgreSQL, so each failure that only a router has is a difference that an application can meet.

## Method

The packages `pgx`, `pgconn`, `pgtype`, `pgxpool` and `stdlib` of pgx 5.13.0 ran as a superuser against PostgreSQL 18, once directly and once through a router with `--primary` and one replica.
Only `PGX_TEST_DATABASE` was set, so 16 tests were skipped, such as those for other kinds of login. Directly, 858 tests pass. Through the router, 852 do.

## Differences

| Test | Explanation | Decision |
|---|---|---|
| `TestPrepareHandlesTimeoutBetweenParseAndDescribe`, the same with a digested name, `TestSendBatchHandlesTimeoutBetweenParseAndDescribe` | The client pauses between Parse and Describe for longer than `statement_timeout`, and expects `57014`. Through a router the pause causes no timeout, and the statement is prepared. | Kept: the answer is right, and only the client was slow. |
| `TestConnectProtocolVersion32` | It expects PostgreSQL 18's cancel key of 32 bytes. The router's has 4. | Kept: the protocol allows that size. |
| `TestPoolAcquireChecksIdleConns`, `TestCheckIdleConn` | They end sessions with `pg_terminate_backend(n) FROM unnest($1)`. The router [signals its sessions](cancellation-and-slots.md) only for a statement that is a single call, so these stay open. | Open: the router would have to find each call's result in arbitrary rows. |

## Failures of the first run

- `TestFatalRxError` found [a bug](../../bugs/router/terminated-query-reports-cancellation.md), and passes now.
- `TestConnExecBatchHuge` sends 100,000 queries in one batch, and exceeded its 120 s. The first guess was a regression of the router. It was the extension `postgis_topology` in that database, with which a replica traces each of these queries.
  On a loaded machine, 1,000 of them took 8 to 23 ms on a replica without the extension. With it they took 465 and 600 ms on 4bb018a, and 874 and 1,065 ms on the new build. Without it, the test passes.
