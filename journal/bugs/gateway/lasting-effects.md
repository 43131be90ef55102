# The gateway repeated or continued work that no rollback undoes

Found by an independent tester (a model). A repeated `FETCH` from a `WITH HOLD` cursor skipped rows, and a repeated `PREPARE` gave `42P05`. After an error of the gateway's own, the rest of a pipeline still ran.

**Cause.** The gateway assumed that a rollback undoes a request, and the store does not know of the gateway's errors.

**Fix.** A request that prepares or drops a statement, or may move a held cursor, is never repeated, and waits for the results before it. A Parse that succeeds after such an error is closed again.
`PREPARE` and `FETCH` from a held cursor evaluate nothing, so no changed name or function's demand applies to them. If a statement that may have moved a held cursor still fails with `40001` or `72000`, the cursor is closed.

**Not chosen.** Waiting before each named Parse would end the repetition of pipelines.

**Tests.** `TestStatementWithLastingEffectsRunsOnce`, `TestMessagesAfterAnErrorOfTheGatewayHaveNoEffect`.

**Cost.** One more local round trip before such a request in a pipeline, and before each pipelined statement after a savepoint.
