# A resumed table is counted on its source

**Problem.** Six bugs left a copied table wrong without any error. In each, the copy inferred that its source had not changed: from a file's size or number, from a log
that another relay had written, or from a position. Random faults had found none, because each takes a particular statement at a particular moment.

**Rule.** Each inference now has a comparison (columns and types, the peer's generation, file sizes, copy requests in the log that is actually read), and one check depends on none of them.

| Option for that check | Verdict |
|---|---|
| A checksum of all rows at the last snapshot | It costs the source about as much CPU time as the copy, under one snapshot. That is `verify`. |
| The row count of every table | For a table that one snapshot supplies, the count repeats the copy's own query, and costs two round trips for each of thousands of tables. |
| **The row count of each resumed table** | Chosen. Only these tables rest on an inference. It is read by ranges, so no lock lasts longer than before. |

The count sees rows that were lost or duplicated, which is how a moved row shows. It does not see an outdated value, or equally many lost and duplicated rows.
It can hold the last snapshot for up to `--copy-snapshot-age` longer, and at least 5 minutes are allowed. A table that takes longer is accepted with a warning, because a restart would meet the same limit.

**The generated test** (`TestResumedCopiesHaveThePrimarysRows`) crashes a seed or a table copy, from the primary or a peer, runs up to three of eleven changes, and resumes with relays of
either source. It also fails if only the count has kept the rows right, so each fix is tested by itself. Its four fixed episodes all fail on 4bb018a.
My first version missed both bugs of views: a view has no key, so it was copied from one snapshot and had no record at the crash. Views now crash after a record instead of after a range.

**Open: a peer's wrong rows.** A seed from a peer reproduces that peer, as a base backup of a standby does. Only a comparison with the primary can reveal the difference,
and that is the load which seeds from peers exist to avoid. A replica that has seen a wrong row already seeds from the primary.
