DROP FUNCTION IF EXISTS slipstream.check_expressions(text, text), slipstream.is_user_function(oid);

-- The objects whose SQL text determines results, and which have not been compared with the primary's bindings.
-- Of an extension's members, only views are created from that text.
CREATE FUNCTION slipstream.is_unchecked(class text, definition jsonb) RETURNS boolean IMMUTABLE
RETURN NOT definition @> '{"isChecked": true}' AND (class = 'policy' OR class = 'relation' AND definition ->> 'kind' = 'v'
    OR NOT definition @> '{"member": true}' AND (
        class = 'function' OR class = 'relation' AND definition ->> 'kind' = 'p' OR class = 'column' AND definition ->> 'generated' <> ''));

CREATE INDEX object_unchecked ON slipstream.object (oid) WHERE slipstream.is_unchecked(class, definition);
