# A first query was not repeated if its function had gained a trait

Found by an independent tester (a model). A first query got 40001 when its function was replaced by a version with dynamic SQL or `set_config`.

A repetition sends the recorded requests again. They lacked the trace and the other commands that the new body needs, so the gateway gave up.

`addGainedTraits` now queues those commands around the recorded requests. Calls cannot be counted afterwards, so the query has to meet every demand that it can reach.

It still gets 40001 if the new body may prepare a statement or move a cursor, if its messages exceed 32 KiB, or if it reaches the function only through
a view, because no verification follows such a query.

Test: `TestFirstQueryIsRepeatedIfItsFunctionGainsATrait`. Cost: none for other queries.
