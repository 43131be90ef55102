# A crashing query with wide rows reached four stores

**Found by** the independent tests of 4bb018a: `crashing-query-with-wide-rows-reaches-four-stores`.

**Cause.** A gateway cannot report a crash in the middle of a message, so the router counted an ordinary lost connection, of which it allows three.

**Fix.** A connection that ends within a message counts as a crash. So a read that loses two replicas in the middle of its rows fails, also if it has crashed neither.

It has its own fault, `partial_message`. As `store_lost` it made a cut link look like a crash in the metrics, and a test that expects exactly one crash failed by chance.

**Tests.** `TestLossWithinAMessageCountsAsACrash` and `TestPartialMessageIsRepeatedOnce`.
