-- The statements that disable, and then restore, the user's event triggers that session_replication_role = replica does not suppress.
-- Other sessions see no change if one transaction runs both.
SELECT concat(string_agg(format('ALTER EVENT TRIGGER %I DISABLE;', evtname), '')),
    concat(string_agg(format('ALTER EVENT TRIGGER %I ENABLE %s;', evtname, CASE evtenabled WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END), ''))
FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') AND evtevent <> 'login' AND NOT starts_with(evtname, '0_slipstream_') AND pg_has_role(evtowner, 'USAGE')
    AND (SELECT pronamespace FROM pg_proc WHERE oid = evtfoid) IS DISTINCT FROM to_regnamespace('slipstream')
