# A view with CYCLE marks was refused, and two errors did not name replication

**`CYCLE n SET mark TO 'Y' DEFAULT 'N'`.** PostgreSQL deparses the marks as `'Y'::text`, which its own grammar rejects there. The primary's description now has `text 'Y'`.
A mark that is deparsed without quotes and with a modifier, such as `1.5::numeric(3,1)`, or an interval with fields, is still refused with the syntax error.

**Foreign servers and base types outside an extension** gave "does not exist" and "is only a shell". The gateway appends the reason, and keeps `42704`: a replica does not know whether the primary has that server.

**Tests.** `TestViewWithCycleMarkValuesIsReplicated`, `TestErrorsOfForeignServersAndBaseTypesNameReplication`.
