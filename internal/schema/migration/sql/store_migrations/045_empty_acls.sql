-- Release 76adb19 wrote empty access control lists without a dimension, which PostgreSQL rejects. The item grants nothing.
DO $$
DECLARE
    empty_acl aclitem[] := ARRAY[format('%1$s=/%1$s', 10::regrole)::aclitem];
BEGIN
    UPDATE pg_database SET datacl = empty_acl WHERE datacl = '{}';
    UPDATE pg_namespace SET nspacl = empty_acl WHERE nspacl = '{}';
    UPDATE pg_class SET relacl = empty_acl WHERE relacl = '{}';
    UPDATE pg_proc SET proacl = empty_acl WHERE proacl = '{}';
END $$;
