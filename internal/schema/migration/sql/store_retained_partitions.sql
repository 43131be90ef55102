-- A concurrent detach that ends no reader (reader_detach.go).

-- Refuses the snapshots that include the detach of a retained partition, but not the latest one of its parent, which has updated its link.
CREATE OR REPLACE FUNCTION slipstream.check_detach_guard(child oid) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF session_user <> 'slipstream_store' AND EXISTS (SELECT FROM pg_inherits WHERE inhrelid = child
        AND CASE WHEN inhdetachpending AND xmax <> 0 THEN currtid2('pg_inherits', ctid) <> ctid END) THEN
        PERFORM slipstream.raise_refusal('serialization_failure', format('the former parent of %s was changed after this transaction''s snapshot', child::regclass), true);
    END IF;
    RETURN true;
END $$;

-- Does all that DETACH PARTITION does, without an exclusive lock, but keeps the link as a pending detach, and the bound that it needs.
-- Returns false, without any change, if older snapshots could not rely on that.
CREATE OR REPLACE FUNCTION slipstream.retain_partition(parent oid, child oid) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    tree oid[] := ARRAY(SELECT relid FROM pg_partition_tree(child));
BEGIN
    -- ANALYZE clears relhassubclass of a parent without an attached partition, and no plan then has a retained one.
    IF NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = parent AND inhrelid <> child AND NOT inhdetachpending) THEN
        RETURN false;
    END IF;
    -- The guard of the parent finds the unreadable and the untrusted partitions in the newest catalog.
    IF (SELECT partdefid <> 0 FROM pg_partitioned_table WHERE partrelid = parent) OR EXISTS (SELECT FROM slipstream.table_state
        WHERE store_oid = ANY (tree || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(parent))) AND (state <> 'ready' OR row_check IS NOT NULL)) THEN
        RETURN false;
    END IF;
    EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE; LOCK %s IN EXCLUSIVE MODE', parent::regclass, child::regclass);
    EXECUTE format('CREATE STATISTICS IF NOT EXISTS pg_catalog.slipstream_detach_%1$s ON (slipstream.check_detach_guard(%1$L)) FROM %2$s;
        ALTER STATISTICS pg_catalog.slipstream_detach_%1$s SET STATISTICS 0', child, child::regclass);
    UPDATE slipstream.retained_partition SET parent_oid = parent WHERE parent_oid = parent; -- They are now retained for as long as this one.
    INSERT INTO slipstream.retained_partition VALUES (parent, child);
    UPDATE pg_inherits SET inhdetachpending = true WHERE inhparent = parent AND (inhrelid = child OR inhdetachpending);
    UPDATE pg_attribute SET attinhcount = 0, attislocal = true WHERE attrelid = child AND attinhcount > 0;
    UPDATE ONLY pg_constraint SET coninhcount = 0, conislocal = true WHERE conrelid = child AND coninhcount > 0;
    DELETE FROM ONLY pg_depend WHERE classid = 'pg_class'::regclass AND objid = child AND refclassid = classid AND refobjid = parent AND deptype = 'a';
    -- This also invalidates the parent's list of partitions, and the descendants' partition constraints.
    UPDATE pg_class SET relispartition = relispartition AND oid <> child WHERE oid = ANY (tree || parent);
    RETURN true;
END $$;

-- lock_mode has to exclude the readers of the parent, unless none has an older snapshot.
CREATE OR REPLACE FUNCTION slipstream.release_partition(parent oid, child oid, lock_mode text) RETURNS oid LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('LOCK ONLY %s, ONLY %s IN %s MODE', parent::regclass, child::regclass, lock_mode);
    DELETE FROM slipstream.retained_partition WHERE child_oid = child;
    DELETE FROM pg_inherits WHERE inhrelid = child AND inhdetachpending;
    UPDATE pg_class SET relpartbound = CASE WHEN oid = parent THEN relpartbound END WHERE oid IN (parent, child);
    RETURN parent;
END $$;

-- Releases the partitions whose links matter to DDL on a table, and returns their parents.
CREATE OR REPLACE FUNCTION slipstream.release_linked_partitions(table_oid oid) RETURNS SETOF oid LANGUAGE sql AS $$
    SELECT slipstream.release_partition(parent_oid, child_oid, 'ACCESS EXCLUSIVE') FROM slipstream.retained_partition
    WHERE table_oid IN (parent_oid, child_oid) OR table_oid IN (SELECT relid FROM pg_partition_ancestors(parent_oid))
        OR child_oid IN (SELECT relid FROM pg_partition_ancestors(table_oid))
$$;

CREATE OR REPLACE FUNCTION slipstream.has_retained_partition() RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ BEGIN RETURN EXISTS (SELECT FROM slipstream.retained_partition); END $$;

-- pg_inherits has a row that the primary lacks. This guard works like that of slipstream.check_catalog_guard.
CREATE OR REPLACE FUNCTION slipstream.check_link_guard() RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    IF current_user OPERATOR(pg_catalog.<>) 'slipstream_store' AND slipstream.has_retained_partition() THEN
        PERFORM slipstream.raise_refusal('serialization_failure',
            'pg_inherits still has a concurrently detached partition, which an older transaction on this replica can read through its parent', true);
    END IF;
    RETURN true;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = 'slipstream_link_guard' AND stxnamespace = 'pg_catalog'::regnamespace) THEN
        CREATE STATISTICS pg_catalog.slipstream_link_guard ON (slipstream.check_link_guard()) FROM slipstream.guard_template;
        ALTER STATISTICS pg_catalog.slipstream_link_guard SET STATISTICS 0;
        PERFORM slipstream.move_catalog_guard('slipstream_link_guard', 'pg_inherits');
    END IF;
END $$;
