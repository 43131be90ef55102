-- Inheritance children of system catalogs. SQL queries of a catalog return their rows, and the server's own lookups never do (display.go).
CREATE TABLE slipstream.displayed_constraint (LIKE pg_constraint, description jsonb NOT NULL);
CREATE INDEX ON slipstream.displayed_constraint (oid);
CREATE INDEX ON slipstream.displayed_constraint (conrelid, conname);
CREATE INDEX ON slipstream.displayed_constraint (conname);
CREATE INDEX ON slipstream.displayed_constraint (confrelid);
CREATE INDEX ON slipstream.displayed_constraint (contypid);

CREATE TABLE slipstream.displayed_default (LIKE pg_attrdef, primary_oid oid NOT NULL);
CREATE INDEX ON slipstream.displayed_default (oid);
CREATE INDEX ON slipstream.displayed_default (adrelid, adnum);

CREATE TABLE slipstream.displayed_dependency (LIKE pg_depend, table_oid oid NOT NULL);
CREATE INDEX ON slipstream.displayed_dependency (classid, objid, objsubid);
CREATE INDEX ON slipstream.displayed_dependency (refclassid, refobjid, refobjsubid);
CREATE INDEX ON slipstream.displayed_dependency (table_oid);

-- ALTER TABLE INHERIT rejects a system catalog.
INSERT INTO pg_inherits (inhrelid, inhparent, inhseqno, inhdetachpending) VALUES
    ('slipstream.displayed_constraint'::regclass, 'pg_constraint'::regclass, 1, false),
    ('slipstream.displayed_default'::regclass, 'pg_attrdef'::regclass, 1, false),
    ('slipstream.displayed_dependency'::regclass, 'pg_depend'::regclass, 1, false);
UPDATE pg_class SET relhassubclass = true WHERE oid = ANY ('{pg_constraint,pg_attrdef,pg_depend}'::regclass[]);

CREATE INDEX object_has_triggers ON slipstream.object (oid) WHERE sub = -1 AND definition -> 'hasTriggers' = 'true';
CREATE INDEX object_sequence_table ON slipstream.object ((definition #> '{ownedBy,0}')) WHERE class = 'relation' AND definition ->> 'kind' = 'S';

DO $$
DECLARE
    edit text[];
BEGIN
    FOREACH edit SLICE 1 IN ARRAY ARRAY[
        -- The store has no attnotnull for a virtual column or for a constraint that is NOT VALID.
        ['information_schema.columns', 'a.attnotnull',
            $e$(a.attnotnull OR EXISTS (SELECT FROM pg_constraint k WHERE k.conrelid = a.attrelid AND k.contype = 'n' AND k.conkey[1] = a.attnum OFFSET 0))$e$],
        -- The referenced constraint has no index while that is being built.
        ['information_schema.referential_constraints', 'pkc.oid = d2.refobjid',
            'pkc.conindid = con.conindid AND d1.deptype IS DISTINCT FROM ''S'' AND pkc.conkey @> con.confkey AND pkc.conkey <@ con.confkey']]
    LOOP
        ASSERT strpos(pg_get_viewdef(edit[1]::regclass), edit[2]) > 0, format('view %s lacks the expression %s', edit[1], edit[2]);
        EXECUTE format('CREATE OR REPLACE VIEW %s AS %s', edit[1], replace(pg_get_viewdef(edit[1]::regclass), edit[2], edit[3]));
    END LOOP;
END $$;
