# Postponed rows passed a change of a type that their transaction had created

Found by an independent tester (a model). One transaction created an enum, converted a column to it, and renamed two labels. Replicas had the other label's value.
A text search configuration that was created, used and altered gave other generated values.

**Cause.** A replica separates a transaction's rows at each change of a type, but recognized one only by comparing with committed descriptions. Rows that it had postponed
were therefore applied after all DDL.

**Fix.** The preview also compares labels and text search objects with the transaction's own earlier entries. Reading that code showed a third case, which the test confirmed:
an existing composite type that only a domain contains. That now counts as a change too.

**Test.** `TestRowsDoNotPassTypeChanges`: `new_enum`, `new_text_search` and `domain_over_composite`.

**Cost.** A table with many such rows is copied. One whose generated values the new configuration no longer gives is refused, as after any such change.
