-- The extensions that leave a query's result to PostgreSQL. The operator can name further ones.
SELECT '{auto_explain,pg_cron,pg_hint_plan,pg_ivm,pg_partman,pg_repack,pg_squeeze,pg_stat_statements,pg_tde,pgaudit,pglogical,
    postgis,postgis_raster,postgis_topology,vector}'::text[]
    || regexp_split_to_array(current_setting('slipstream_capture.passive_extensions', true), '[\s,]+')
