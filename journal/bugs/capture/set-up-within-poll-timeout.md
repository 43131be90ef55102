# A repeated set-up that needed over 10 s never finished

**Found by** a developer (a model): `TestAlteredObjectsEndInRightAnswers` failed on a loaded machine, because the relay did not revoke a `GRANT` on its functions.

**Cause.** After a harmless change of its objects, the relay repeated the set-up within the timeout of one poll. Each attempt was canceled, and used up the time of the poll's other work.

**Fix.** The set-up runs in the background, one at a time and without that timeout.

**Test.** `TestRepeatedSetupOutlastsThePollThatStartsIt` fails if the set-up has the poll's context.
