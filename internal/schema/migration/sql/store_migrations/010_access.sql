-- Settings of the primary that the store cannot take. The gateway refuses the sessions that would have had them.
CREATE TABLE slipstream.rejected_setting (
    role_oid oid, -- in the store; 0 for a setting of the server
    name text,    -- in lower case
    reason text NOT NULL,
    PRIMARY KEY (role_oid, name)
);
-- A starting replica checks the settings of these roles again.
INSERT INTO slipstream.rejected_setting
SELECT store_oid, '', 'the settings of the role have not been checked' FROM slipstream.object WHERE class = 'role' AND definition -> 'settings' <> '[]';

-- The store's own access control lists of the built-in objects that now have the primary's.
CREATE TABLE slipstream.original_acl (class text NOT NULL, object_oid oid NOT NULL, sub integer NOT NULL, acl aclitem[]);

-- See store_proxy_roles.sql. An interrupted seed can have left the role behind.
DO $$
BEGIN
    IF to_regrole('slipstream_role_all') IS NULL THEN
        CREATE ROLE slipstream_role_all;
    END IF;
END $$;
