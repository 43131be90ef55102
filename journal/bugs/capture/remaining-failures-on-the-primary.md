# Statements that can still fail on the primary

A review of the documented cases. It fixed none of them.

| Case | Result |
|---|---|
| Without a superuser, a table loses its key while another transaction has created a table | [Staging publications](publication-lock.md) have removed it (`TestLostKeyFailsNoUpdateWithoutSuperuser`). |
| The same while another transaction has unpublished a table | That test shows the failure from version 15. An update needs the table to be unpublished or to have a replica identity. The first needs the other transaction's lock or a catalog write, and the second alters the user's table. |
| A label's rename before `SET TRANSACTION READ ONLY` beside a writer | The commit [cannot write](../seeding/read-only-label-rename.md), so it can only fail, wait without a limit, or leave replicas wrong. Requesting the copy in advance would copy busy tables after every rename. |
| Three deadlocks | The [earlier reasons](../../decisions/capture/capture-deadlocks.md#what-cannot-be-removed) still hold, by reading. |
| A restore under another `application_name` races a repair | Another session shows only its name and its last statement. Accepting any name would let an application's steady DDL postpone a repair for good. |
| A primary once reported that an existing table did not exist | Not investigated further. |
