# An xml constant lost its declaration

**Found by** the differential test for a column's default. The other cases were a guess, and were now reproduced: views and functions returned their `xml` constants without a declaration or a leading newline.

**Cause.** Deparsing calls the type's output function, which changes both. So does reading `attmissingval`, the value of the rows that precede a column.

**Fix.** The bytes of a constant are in the node tree, from which `restore_xml_constants` corrects the text. A hash of a definition's constants is one of its bindings, so a store refuses
what could not be restored, as inside an array. A table is copied if it gets a column with a default whose type contains `xml`.

The approach comes from an earlier submission that CI refused. By reading, its hash of each changeable constant missed two constants that print alike, and refused harmless ones that an older relay had described.

**Test.** `TestXMLConstantsKeepTheirText` fails without the fix, after a seed and after DDL.

**Cost.** One more regular expression runs over each described tree. That was not timed. An object that a store already has keeps its text until it is replaced on the primary.
