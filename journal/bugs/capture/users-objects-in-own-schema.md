# Set-up and teardown dropped users' data

An independent tester (a model) lost data on the primary in two ways. The first relay dropped a table `installation` from a superuser's existing schema `slipstream`. And `teardown` dropped a column whose domain was in that schema, which is where a role named `slipstream` creates objects by default, as well as a standby's slot `slipstream_db_2`.

**Cause.** Ownership was inferred from the schema's name and the slot's prefix.

**Fix.** Set-up and `preflight` refuse a schema with objects unless it has one of Slipstream's functions or its published table. `teardown` drops functions by name and slots by their exact form, and keeps a schema that is not empty then.

**Test.** `TestSetupKeepsAUsersSchema`, `TestTeardownKeepsUsersObjects`.

**Cost.** After such a teardown, the schema must be renamed before a new set-up.
