# A function whose name ends outside ASCII lost its demand

**Found by** an independent tester (a model). `get_café()` missed an acknowledged commit under an exception handler, and in a parallel worker.

**Cause.** The gateway recognized a call by the name's last ASCII word before a parenthesis, which such a call does not have.

**Fix.** A run of bytes outside ASCII has a mark of its own. Any other name, such as `f$1`, counts wherever its last word occurs.

**Test.** `TestFunctionOfAnyNameKeepsItsDemandBesideAHandler`.

**Cost.** If the client's encoding is not the database's, each query with a character outside ASCII counts as a call of all such functions.
