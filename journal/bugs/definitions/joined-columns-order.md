# Joined additions reordered a child's columns

**Found by** an independent tester (a model). No release has it: it came with [joined additions](joined-additions.md).

**Symptom.** After one transaction had added `a` to a parent, `b` to its child and `c` to the parent, a replica's child had `a, c, b`. `SELECT *` had its values in other positions.

**Cause.** A reconciliation adds all columns of a parent, which recurse to its children, before those of a child.

**Fix.** Schema changes are joined only while each describes columns of the same set of tables.

**Test.** `TestAddedColumnsKeepTheirOrder`.

**Cost.** A loop that adds columns to several tables in turn is reconciled one command at a time.
