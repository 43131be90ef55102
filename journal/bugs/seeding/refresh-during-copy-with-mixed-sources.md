# A concurrent refresh during a copy was lost with relays of both sources

Found by an independent tester (a model). A replica listed a pgoutput relay first, and had failed over to a wal relay. A materialized view that it
copied afterwards lacked the concurrent refreshes between the copy's snapshot and its handover.

**Cause.** The catch-up has its own subscription, which went to the first relay. For such a refresh the pgoutput log has only a request to copy the view, which a
catch-up ignored. The main engine read the wal log, which has the rows and no request.

**Fix.** A catch-up ends, and the copy is repeated, when its log has such a request for one of its tables. That holds through failovers of either subscription.
It also prefers the main engine's relay, because frequent refreshes would otherwise end every attempt. `verify` needed no change: any schema change makes its window unusable.

**Tests.** `TestCopyBesideConcurrentRefreshesWithMixedSources` (16 of 27 rows without the fix) and `TestCatchUpEndsAtRefreshWithoutRows`.

**Cost.** A catch-up decodes the header of each change once more. This was not measured.
