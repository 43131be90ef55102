# A composite type that changed beside an uncommitted user gave wrong values

Found by two independent testers (models). One transaction gave a table a column of a composite type and wrote rows, while another dropped and added an attribute.
Replicas stored the old attribute's values in the new one, or seeded. A refresh or another load beside such a change did the same.

**Cause.** The change waits only for the writers of the tables that it sees. The store covered the others for enums alone. And a load's reason
replaced that of a requested copy, after which the load cancelled the copy.

**Fix.** The store records the transaction that last changed each row type, in a field that peers pass on. Whichever of two overlapping transactions arrives second has the affected
tables copied. That needs nothing new from the primary, so it works with older relays. The reason of such a copy now stays, and no load completes a table that contains a row type which was ever altered:
a load's rows can precede the change although all its descriptions follow it. A default with a value of the old type is left out. A view, policy or function with one is refused until the primary has described it again, which the replica requests.
Any other definition with one, such as an index or a partition bound, makes replicas seed, as for enums: the primary cannot repeat its description.

**Tests.** `TestTypeChangesCopyOnlyAffectedTables`, and `composite_during_load` and `composite_during_reload` of `TestRowsDoNotPassTypeChanges`.

**Cost.** Once a composite type had been altered, each load of a table that contains it was copied, until a [later fix](load-after-composite-change.md).
Each schema change runs more queries. Replaying 300 `ADD COLUMN` commits took 1.57 s instead of 1.30 s (one run each, on a busy machine, with this round's other changes).
