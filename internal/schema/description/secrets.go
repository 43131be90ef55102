package description

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
)

// LacksSecrets reports whether a payload from the primary's WAL describes the database and all roles, and so needs AddSecrets.
func LacksSecrets(payload []byte) bool {
	// This is how PostgreSQL formats jsonb. Inside a string, the quotes would be escaped. Release d656498 wrote the verifiers.
	return bytes.Contains(payload, []byte(`"class": "`+ClassDatabase+`"`)) && !bytes.Contains(payload, []byte(`"password": `))
}

// AddSecrets returns payload with the primary's present password verifiers and rules of pg_hba.conf. They are not written
// to slipstream.schema_change, whose rows every logical slot of the database can decode.
func AddSecrets(ctx context.Context, primary *pgx.Conn, payload []byte) ([]byte, error) {
	secrets, err := pgclient.QueryValue[[]byte](ctx, primary, `
		SELECT pg_catalog.convert_to(pg_catalog.string_agg(',' || e::text, ''), pg_catalog.getdatabaseencoding()) FROM slipstream.describe_secrets() e`)
	if err != nil {
		return nil, fmt.Errorf("read the password verifiers and pg_hba.conf: %w", err)
	}
	var parts Fields
	if err := DecodeJSON(payload, &parts); err != nil {
		return nil, fmt.Errorf("decode a schema change of %d bytes: %w", len(payload), err)
	}
	parts["entries"] = slices.Concat(bytes.TrimSuffix(parts["entries"], []byte("]")), secrets, []byte("]"))
	return parts.Encode(), nil
}
