# A column or keyword inherited the demand of a view

**Found by** an independent tester (a model). Beside a view `balance` or `"Order Summary"` over a parallel-safe function with a demand, `SELECT balance FROM account ORDER BY id` got `72000`. A view without an ASCII word gave that to every query.

**Cause.** The view's demand belonged to the first word of its name, wherever that stood.

**Fix.** It belongs to the word where a relation's name can stand, and to the first run of a name that starts outside ASCII. Computed SQL keeps the earlier rule.

**Test.** `TestOnlyTheReadersOfAViewMeetItsDemand`.

**Cost.** One more pass over each query's text; it was not measured.

**Remains.** Words cannot tell `WHERE t.balance` from a relation, so the same test expects that refusal. By reading, a cast or comparison operator with such a function still gives its demand to every query.
