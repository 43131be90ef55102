# A domain's NOT NULL failed hard under ON ERROR

`JSON_VALUE(... RETURNING quantity DEFAULT 0 ON ERROR)`, `JSON_TABLE`, `pg_input_is_valid` and `jsonb_populate_record_valid` gave `23502` on a replica, and rows on the primary.

**Cause.** The primary's tables can hold NULL in a `NOT NULL` domain, as after an outer join, and apply has to write it. So the store implemented the constraint as a `CHECK`
that exempted apply and called a function to raise `23502`. PostgreSQL reports a constraint's *result* softly, but never an error inside its expression.

**Fix.** The store sets `typnotnull`, so readers meet the primary's own code. The exemption moved to the domain's receive function, which returns NULL unchecked
in the sessions of the store's superuser. All binary writes pass through it, also those of array elements and attributes.

**Rejected.**

- A `CHECK` that returns false is soft, but gives `23514`. The gateway could rewrite the error, but not what a handler or `pg_input_error_info` sees.
- A strict alias of `domain_recv` needs no PL/pgSQL, but would accept a reader's binary NULL parameter.
- One receive function for all domains: `domain_recv` caches one type for each call site and never frees the previous one, so a `COPY` with two such columns would leak for each value.
- Copying the table after each such NULL, with the constraint lifted in the copy's transaction: a materialized view over an outer join would be copied at every refresh.

**Cost.** A PL/pgSQL call for each received value of such a domain: seeds of 2 million rows with two such columns took 5.1, 5.9 and 5.5 s,
alternating with 4.3, 4.2 and 4.3 s of the previous release, on three CPUs of a busy machine. A table that travels as text is refused if it stores such a NULL.

**Tests.** `TestDomainConstraintsFailAsOnThePrimary`, `TestNotNullCheckOfEarlierReleaseBecomesTheConstraint`.
`TestDomainConstraintsHoldForReadersOnly` writes its rows as text, so its stored NULLs moved to the first test.

**A regression.** An independent tester (a model) found that `ADD COLUMN` or `ALTER COLUMN TYPE` with such a domain then refused the table.
The store tests whether it has a type with `SELECT NULL::type`, which the real constraint rejects. That statement now has `LIMIT 0`.
