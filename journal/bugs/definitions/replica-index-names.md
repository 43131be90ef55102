# A replica-only index with a name that the primary starts to use

**Problem.** Replica-only indexes share their schema's names with the primary's objects. A later table of that name was not replicated, even after the index had left the configuration.
A later index of that name on the same table was taken for built, whatever its definition. In the other order, the conflict appeared only at the rename that ends a build, so the whole build was repeated every 10 s.
An index on a view was ignored without a report.

| Option | Verdict |
|---|---|
| Keep the index if the definitions are equal | Rejected unbuilt: it saves one build, and leaves an index with two owners. |
| Retire the replica-only index | Rejected unbuilt: its readers would lose it, and its next build fails on the name. |
| Give it the generated name that an unnamed index has | Chosen. Its comment still identifies it, and the rename waits for no reader. |

A build now checks its name first.

**Cost.** One query for each schema change that adds or renames a relation or an index. Not measured.

**Tests.** `TestReplicaIndexYieldsItsNameToThePrimary`, `TestUnusableReplicaIndexIsReportedWithoutABuild`.
