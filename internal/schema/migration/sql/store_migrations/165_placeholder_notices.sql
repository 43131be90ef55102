-- Gives the existing placeholders the statement of formatRefusal (placeholder.go), whose error an exception handler cannot hide.
UPDATE pg_proc
SET prosrc = regexp_replace(prosrc, $$RAISE object_not_in_prerequisite_state USING MESSAGE = (E'([^']|'')*')$$, $$PERFORM slipstream.refuse(\1)$$)
WHERE oid >= 16384 AND strpos(prosrc, $$RAISE object_not_in_prerequisite_state USING MESSAGE = E'$$) > 0
    AND (pronamespace = 'slipstream'::regnamespace AND strpos(prosrc, ' is not replicated: ') > 0 OR oid IN (
        SELECT store_oid FROM slipstream.object WHERE class = 'function' AND error <> ''
        UNION ALL SELECT store_oid FROM slipstream.member_placeholder WHERE class = 'function'));
