# Table states as a typed state machine

## Problem

`slipstream.table_state` had a state and an English reason, and behavior depended on the reason's words in nine places: the next state, which
truncation or shadow table ends a copy, the key of a backlog, the choice of a copy's source, the guard of a partition's ancestors, the advice of
`preflight`, and whether a refused table can stay published. Four statements wrote the state, each with its own conditions. Resumable copies and
deferred DDL would have added more of both.

## Options

| Option | Result |
|---|---|
| Named constants for the texts | They existed already. A stored text still cannot be reworded, and a prefix with an error message after it is still parsed. |
| A cause code, with the text computed at each read | The guard is a PL/pgSQL function, and a replica of the previous release reads `reason` from a peer. Both would need the texts again. |
| **A cause code and a catch-up position, with the derived text stored beside them** | Chosen. `tablestate.Next` is the only function that decides a status, and each cause has one row of traits. |

The primary's refusals have codes too, but descriptions do not carry them. The store treats them all alike, so a description of the previous release needs no translation.
`check_eligibility` kept its columns: changing them needs `DROP FUNCTION`, which would fail the capture of a concurrent command.

## Tests

One test applies all 16,403 events to every reachable state and checks the invariants, and that another text gives the same result. A second runs
500 random histories against a model that tracks the rows and knows no cause. Together they take 0.6 s.

## What writing the invariants found

`resync` replaced the reason of a partition that the store routes differently. Its ancestors were then readable during the copy, and a pruned query
could miss rows. The cause now lasts until the table is ready (invariant 7).

The model leaves out one history, as the old code did: a request replaces `unreliable_log` while the writing transaction is open, and that transaction then
rewrites and loads the table. The installation of a shadow table has its own check of changed types for that.

## What still reads words

An object's failure is a text. `object_column.go` and `refusal_retry.go` look for two of the store's own prefixes in it, and `extension_retry.go` for a table's name in an extension's error message.

## replica/tablesync

The copier embedded the node. It now takes an interface of ten methods. `resync` used to wake it directly, and now relies on its poll every 100 ms.
