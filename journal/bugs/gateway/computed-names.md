# Computed SQL escaped the checks by name

Developers (models) recorded this in `scoped-barriers.md` and `standby-answers.md`. A replaced view or function with a computed name read old rows, and a computed `xmin` was the store's.

**Cause.** Both checks depended on the words of queries and definitions.

**Fix.** While a statement that can compute SQL runs, the store sends the gateway each new query tree and plan. Their views and functions join the check of changed names, and their columns the check of `xmin`.
If the code also sets `client_min_messages`, any changed name is a conflict, and a visible `xmin` is refused.

**Not chosen.** Failing all computed SQL after any change would end readers of unrelated objects.

**Limit.** A computed `xmin` in code that raises `client_min_messages` is still the store's.

**Tests.** `TestChangedDefinitionWithAComputedNameEndsItsReaders`, `TestComputedTransactionColumnIsRefused`.

**Cost.** Each computed statement is printed twice. A call with one `EXECUTE` took 0.57 ms instead of 0.24 ms, and one with 100 took 3.3 ms instead of 0.95 ms
(best of 8 runs of 100, one client, a loaded machine).
