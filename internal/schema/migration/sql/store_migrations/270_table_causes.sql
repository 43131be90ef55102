-- The cause of a state is a code (tablestate.Cause), and reason only its text. These are the texts that earlier releases treated specially.
ALTER TABLE slipstream.table_state ADD cause text NOT NULL DEFAULT '', ADD catch_up_from bigint NOT NULL DEFAULT 0;

UPDATE slipstream.table_state SET cause = coalesce((
    SELECT code FROM (VALUES
        ('copying', 'unlogged_rows', 'it was created with rows that were not logged'),
        ('copying', 'republished', 'it has just become replicable'),
        ('copying', 'refreshed', 'it was refreshed'),
        ('copying', 'rewritten', 'the primary rewrote it without logging the new rows'),
        ('copying', 'omitted_rows', 'a transaction wrote many of its rows between two changes of its definition'),
        ('copying', 'truncated', 'it was truncated during its copy'),
        ('copying', 'unreliable_log', 'a type of its columns changed while it was being written%'),
        ('copying', 'outdated_values', 'a definition that its key or its generated columns depend on has changed'),
        ('copying', 'slow_rows', 'writing the table''s rows exceeded the limit of CPU time inside a commit'),
        ('copying', 'resync', 'an operator ran slipstream resync'),
        ('copying', 'slow_catch_up', 'it is catching up with the large transaction at %/%, after slow writes to table %'),
        ('copying', 'large_transaction', 'it is catching up with the large transaction at %/%'),
        ('unreplicated', 'sequence', 'sequence values are not replicated'),
        ('unreplicated', 'excluded', 'this replica''s table patterns exclude it'),
        ('unreplicated', 'generated_mismatch', 'the primary''s values of its generated columns%'),
        (state, 'partition_violation', 'this replica assigns a row to another partition%')) known(known_state, code, pattern)
    WHERE known_state = state AND reason LIKE pattern ORDER BY length(pattern) DESC LIMIT 1), 'migrated')
WHERE state <> 'ready';

UPDATE slipstream.table_state SET catch_up_from = substring(reason FROM '[0-9A-F]+/[0-9A-F]+')::pg_lsn - '0/0'
WHERE cause IN ('large_transaction', 'slow_catch_up');
