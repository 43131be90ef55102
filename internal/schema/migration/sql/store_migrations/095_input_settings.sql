-- The primary's defaults, of the server, the database or a role, for the parameters that change what SQL text means (inputsetting.go).
CREATE TABLE slipstream.input_setting (name text, value text, PRIMARY KEY (name, value));
