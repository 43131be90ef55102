# The test of 64 workers ran at most nine

**Found by** a developer (a model). On a real server, `TestHandoffStress` reached 5,597 handoffs a second where an early build had 22,073, and writers waited up to 12 s for a chunk.

**Cause.** A later policy lets light streams share an eighth of the workers until their table is measured, and then a 128th. The test's 64 streams had nine workers, and then one.
The first guess, dead rows that slow each update, was wrong: the waits all preceded a stream's first chunk.

**Fix.** A second subtest makes no stream light, and sends no second chunk before each stream has a worker. The product is unchanged.

**Mistake.** At first that configuration replaced the old one. A reviewer (a model) planted the loss of one wakeup in 1,000, which failed the old test 3 of 3 times and the new one never:
with 64 workers, each free step schedules all streams. Only the new one finds a planted omission of that scheduling, so the test now runs both.
