# A scale that was changed in the catalog padded old values

Found by an independent tester (a model). After `UPDATE pg_attribute SET atttypmod`, replicas showed 1.5000 where the primary has 1.50.

**Cause.** That write causes a seed, whose `COPY` applies the new modifier. A longer `character` and a lower precision of a time do the same.

**Fix.** A copy checks the values of such columns as they pass, and refuses the table if the modifier would change one.
The first version missed the attributes of composite values, arrays that travel as text, and rows that are copied by column. The check now descends into arrays and composite values in both formats.

**Rejected.** Keeping the values: each later `UPDATE` of the row assigns all its columns, and so applies the modifier. A column without it would give clients another row description.

**Still open.** The bounds of a range over a domain, and the fields of an `interval`, are not checked.

**Tests.** `TestValueThatItsTypeModifierWouldChangeRefusesItsTable`, `TestTypeModifiersOfNestedValuesAreCheckedInEachCopyFormat`.

**Cost.** A copy splits the rows of tables with such columns. That was not timed.
