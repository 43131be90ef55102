-- What determines the results of the pg_proc row p, as text. A store renames some built-in functions with a prefix.
concat_ws(' | ', p.pronamespace::regnamespace, replace(p.proname, 'slipstream_builtin_', ''), pg_get_function_arguments(p.oid),
    (SELECT lanname FROM pg_language WHERE oid = p.prolang), p.prosrc, p.probin,
    CASE WHEN p.prosrc = '' THEN pg_get_function_sqlbody(p.oid) END, p.proisstrict, p.prosecdef, p.proconfig)
