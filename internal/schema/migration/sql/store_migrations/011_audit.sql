-- One row with the JSON encoding of auditState (auditstate.go).
CREATE TABLE slipstream.audit_state (state jsonb NOT NULL);
INSERT INTO slipstream.audit_state VALUES ('{}');
