# A cancel request was lost between statements

Found by an independent tester (a model). 10 of 12 requests had no effect on a query string of many statements.

**Cause.** The gateway passed a request on only while the backend was executing, and the backend ignores one between two messages.

**Fix.** A request stays pending until the client is idle. It fails the next statement, and is sent again after 250 ms.

**Wrong guess.** Forgetting the request after a Flush broke `TestCancelRequest`, in which it also ends a later wait.

**Test.** `TestCancelRequestBetweenStatementsEndsTheQueryString`.

**Cost.** A function that catches `query_canceled` and runs on for 250 ms is cancelled again.
