# A session ran another statement than it had prepared

**Found by** the independent tests of 4bb018a. The last row was one of their leads.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `statement-of-other-client-reads-shadowed-table` | A statement read a table that a newer one hides. | It used an equal, but earlier analyzed statement of another session. | A copy is shared only if it is newer than the session's own Parse. |
| `bind-after-failed-request-runs-previous-statement` | A Bind ran the previous unnamed statement. | A Parse counted only from ReadyForQuery on, although a Flush had delivered its completion. | Each delivery records the changes that it confirms. |
| `statement-replaced-in-do-block-runs-old-text` | `EXECUTE` ran the text from before a `DO` block. | The export read only new names. | It compares `prepare_time`. |
| | A client executed another's statement named `é`. | The router's Close missed the name after a change of `client_encoding`. | Such a name is removed with `DEALLOCATE ALL`. |

**Tests.** `TestRequestsOnReplicas` (hidden table, delivered Parse, encoded name) and `TestRequestsOnThePrimary` (statements of code).
The first two versions of "hidden table" passed on 4bb018a. They created the hidden table after the seed, and something then invalidated the old plan, probably the store's `ANALYZE`.
