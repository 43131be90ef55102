-- The store has the gateway's settings under other names.
UPDATE pg_db_role_setting SET setconfig = ARRAY(
    SELECT CASE WHEN starts_with(setting, 'slipstream.') THEN 'slipstream_session.' || substr(setting, 12) ELSE setting END FROM unnest(setconfig) setting)
WHERE EXISTS (SELECT FROM unnest(setconfig) setting WHERE starts_with(setting, 'slipstream.'));

-- A function with one of them in a SET clause becomes a placeholder, with the reason of checkFunction.
WITH refused AS (
    UPDATE slipstream.object o SET error = 'a SET clause cannot state a freshness requirement; call set_config in its body instead'
    FROM pg_proc p WHERE o.class = 'function' AND o.error = '' AND p.oid = o.store_oid AND p.prolang NOT IN (12, 13)
        AND o.definition -> 'member' IS DISTINCT FROM 'true' AND EXISTS (SELECT FROM unnest(proconfig) clause WHERE lower(left(clause, 11)) = 'slipstream.')
    RETURNING p.oid, format('function %s is not replicated: %s', proname, o.error) AS message)
UPDATE pg_proc p SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql'), prosqlbody = NULL, proconfig = NULL,
    prosrc = format('BEGIN PERFORM slipstream.refuse(%L); END', message)
FROM refused WHERE p.oid = refused.oid;
