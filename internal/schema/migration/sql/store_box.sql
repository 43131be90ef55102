-- box_recv reorders a box's corners, which some functions leave inverted. That is right for a reader's parameter, but apply must keep the
-- primary's value. A line segment has the same layout, and its receive function changes nothing. 060_tsquery_receive.sql explains receive_buffer.
CREATE OR REPLACE FUNCTION slipstream.receive_exact_box(slipstream.receive_buffer) RETURNS box LANGUAGE internal STRICT AS 'lseg_recv';
CREATE OR REPLACE FUNCTION slipstream.receive_ordered_box(slipstream.receive_buffer) RETURNS box LANGUAGE internal STRICT AS 'box_recv';
GRANT EXECUTE ON FUNCTION slipstream.receive_ordered_box TO PUBLIC;

CREATE OR REPLACE FUNCTION slipstream.receive_box(buffer slipstream.receive_buffer) RETURNS box LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF SESSION_USER OPERATOR(pg_catalog.=) 'slipstream_store' THEN
        RETURN slipstream.receive_exact_box(buffer);
    END IF;
    RETURN slipstream.receive_ordered_box(buffer);
END $$;

UPDATE pg_type SET typreceive = 'slipstream.receive_box'::regproc WHERE oid = 'box'::regtype;
