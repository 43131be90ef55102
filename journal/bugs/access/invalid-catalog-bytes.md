# Invalid bytes in a catalog stopped all replicas

**Found by** an independent tester (a model). Any role could put them into a connection option, and from there into `ALTER ROLE ... SET` or a function's `SET` clause.
The first stopped all heartbeats, and the second made every seed fail. A role from a database of another encoding did the same without any trick.

**Cause.** `hash_text` validated its input, and the store accepts no invalid text.

**Fix.** Hashes use the raw bytes. Every payload, and every entry of a seed, has its invalid sequences escaped. The store restores them in settings. A view, function,
policy or index with such text, and a table with such a name, is refused with that reason. A role with such a name keeps its privileges and members, and cannot log in.

**Test.** `TestInvalidBytesCostOnlyTheirObject`.

**Cost.** One validation for each payload and each entry of a seed. Comments, defaults and other names show the escape.
