# information_schema omitted a domain's default

**Found by** the independent tests of 4bb018a (`catalogs-omit-default-of-domain.sh`).

**Cause.** The default was not described.

**Fix.** The description has its text, and `information_schema.domains` shows it. An upgraded store requests the description again, and refuses the column until then.
`pg_type.typdefault` stays NULL: PostgreSQL would parse it as a value in apply's `INSERT` and `ADD COLUMN`.

**Wrong guess.** A field that only SQL reads is not enough. A repeated description that changes no field of the Go type counts as unchanged and is not saved.

**Test.** `TestDescriptionOfAnEarlierRelayHidesNoMissingObject`.
