# A renamed database kept its old name on replicas

Found by an independent tester (a model).

**Symptom.** Replicas refused every client that used the new name, and reported no problem.

**Cause.** Only a seed read the name.

**Fix.** A replica seeds when the described name changes, or if its database has another name at the start. The apply transaction cannot rename the database that it is connected to.
A rename by the supervisor was not attempted: the state file and the image of a store in memory would have to change with it.

**Test.** `TestDatabaseNameThatStoreCannotTakeNeedsSeed`, since most renames [need no seed any more](renamed-database-without-seed.md).

**Cost.** One seed of each replica after a rename.
