# Views with huge constants made a replica refuse every read

Found by an independent tester (a model). After 60 views with a constant of 2 MB each, even `SELECT 1` got 72000 for good.

The gateway's query for one batch of definitions ran regular expressions over their query trees, and exceeded its timeout of 5 s at each attempt.

For a tree above 64 KiB, the expressions now get only the text behind their literal prefixes. And the timeout doubles whenever a batch
exceeds it, so that loading ends at any size. From 40 s after the commit, the tester's script measured no error and at most 2.8 s without an answer.

The replica was still stale for at least 35 s after that commit, on three busy CPUs. That is the cost of replicating mass DDL.

Test: `TestDefinitionsAreLoadedAfterTimeouts`. Cost: logins share that connection, and fail during a batch that takes longer than 5 s.
