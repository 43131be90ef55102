# The trace slowed EXECUTE with large values

Found by an independent tester (a model), as a regression of `computed-names.md`. An `EXECUTE ... USING` a text of 20 MB took 2.8 s instead of 0.15 s.

**Cause.** A plan has the values of its parameters as constants, and the store printed each of their bytes in decimal.

**Fix.** The store prints only query trees, which have the same objects and columns but no parameter values. The tree of a prepared statement precedes the trace, so a string that starts with `EXECUTE` makes the gateway discard the cached plans.

**Limit.** A prepared statement escapes the trace if the word `EXECUTE` is itself computed.

**Test.** `TestTraceOmitsTheValuesOfParameters`.

**Cost.** That limit. Before, the statement was seen whenever it was planned again.
