-- Whether the WAL source exists for this version, and no relay has a logical slot. That of a seed is temporary.
current_setting('server_version_num')::integer >= 150000 AND NOT EXISTS (SELECT FROM pg_catalog.pg_replication_slots
    WHERE starts_with(slot_name, 'slipstream_') AND database = current_database() AND NOT temporary)
