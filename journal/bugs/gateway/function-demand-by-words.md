# A function's demand was guessed from words

Found by an independent tester (a model). A `SET` clause's demand was missed after `EXECUTE` of a parsed statement, and for a name in a parameter. A column with the function's name was refused with `72000`. With Bind and
Execute, each real call was refused.

**Cause.** A matching word counted as a call, and no other call counted. The match came after the choice of the snapshot.

**Fix.** A visible call only makes the first query wait. Whether the function ran is read from the store's call counters, before and after the statement. `EXECUTE` has the words of its own statement.

The counters miss a parallel worker's call and one whose error is caught. So a visible or traced call is still binding if the function is parallel safe or the code has an exception handler.

**Tests.** `TestDemandOfAFunctionIsMetHoweverItIsCalled`, `TestOnlyADemandThatIsRaisedCausesARefusal`.

**Cost.** Two more commands, in the same exchange, for a statement that names such a function or computes SQL in a database that has one. `track_functions` stays on until its transaction ends.
