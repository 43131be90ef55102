# Splitting `schema`, `gateway` and `primary`

**Problem.** `schema` had 104 source files and also owned the payload format, so 15 packages imported the reconciler, both sources among them.
A router could not reuse the gateway's protocol code. `primary` mixed connections, slots and set-up.

| Option | Result |
|---|---|
| `gopls rename`, then move the files | Not run: the newest gopls needs Go 1.27. It also does not move declarations. |
| A throwaway program on `go/packages` that moves declarations, exports what crosses the boundary and qualifies references | Chosen. Its dry run lists each reference back into the old package, which showed what had to move along. |
| Split the reconciler too | Rejected: its methods share one type. Its files got prefixes instead (`object_`, `access_`, `index_`, `audit_`, `merge_`, ...). |

`depguard` enforces the directions. A planted import of `gateway` and of `schema` in `router` failed the lint.

**Wrong guesses.**
- The generic helper `choose` was to go to `pgclient`. It has nothing to do with a client, and one use outside `schema` became an `if`.
- Methods of `Payload` that only the merging of DDL uses would have followed their type. They became functions in `schema`, so that `description` stays a format.
- Exporting a field changes JSON: three fields needed `json:"-"`. `Undescribed` in the decoder's checkpoint and `undescribed_commits` in the status keep their names.
- Both halves of a split needed the same SQLSTATE constants. They now come from `pgerrcode`.

The journal's bug entries were sorted into areas by keyword counts, so a few are in a neighboring area.
