# ltree and cube as pg_upgrade leaves them forced a seed at each write

Found by an independent tester (a model). Before ltree 1.2 and cube 1.5 these types have no send function, so a replica expects text.

**Cause.** The WAL decoder chose their conversion by name, and sent the binary format. After `ALTER EXTENSION UPDATE` the reverse
happened on both sources: apply kept a table definition that expected text.

**Fix.** The decoder follows `typsend`, and writes both types as text without one. An update script that gives a type a send function
raises the revision of its tables.

**Test.** `TestRowsAreFoundWhateverTheirTypes`.

**Cost.** None. By reading, two cases still arrive in the old format, are rejected, and cost a copy of their table: rows of a transaction
that is open during the update, and a keyless table's old rows with an added default that the decoder read before the update.
