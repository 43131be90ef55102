# A function lost its demand if no parenthesis followed an ASCII word

**Found by** an independent tester (a model). `get_café()` missed an acknowledged commit under an exception handler, and in a parallel worker. So did `c.booking_status`, an operator, and a call with a comment before its parenthesis.

**Cause.** The gateway recognized a call by the name's last ASCII word before a parenthesis, which such a call does not have.

**Fix.** A run of bytes outside ASCII has a mark of its own. Any other name, such as `f$1`, counts wherever its last word occurs.
A function of a row also counts after a period or a quote, and an operator wherever its symbol occurs. Comments are skipped.

**Test.** `TestFunctionOfAnyNameKeepsItsDemandBesideAHandler`, `TestCallWithoutParenthesisKeepsItsDemandBesideAHandler`.

**Cost.** If the client's encoding is not the database's, each query with a character outside ASCII counts as a call of all such functions.

**Remains**, by reading. A caller's handler still erases the demand of a cast, of a comparison operator, and of a function of a scalar that is called as a field.
