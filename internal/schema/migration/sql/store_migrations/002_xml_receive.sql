-- The log and a seed carry an xml value's stored text, in the database's encoding. xml_recv would
-- decode that by the encoding which the value's declaration names, and which xml_in has ignored.
UPDATE pg_type SET typreceive = 'textrecv'::regproc WHERE oid = 'xml'::regtype;
