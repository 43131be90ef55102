package access

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestImplicitChangesEndReadersThatHaveNoNameOfTheObject(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE TYPE channel AS ENUM ('post');
		CREATE TABLE customer (id int PRIMARY KEY, email text, contact channel); INSERT INTO customer VALUES (1, '1', 'post');
		CREATE SCHEMA live; CREATE SCHEMA stage; CREATE TABLE live.item (id int PRIMARY KEY); CREATE TABLE stage.item (id int PRIMARY KEY);
		CREATE CAST (bigint AS bool) WITH INOUT; CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int);
		CREATE FUNCTION try_cast() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN 1::bigint::bool; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
		CREATE FUNCTION is_zero(numeric) RETURNS bool RETURN $1 = 0; CREATE CAST (numeric AS bool) WITH FUNCTION is_zero AS ASSIGNMENT;
		CREATE FUNCTION get_flag() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN 1::numeric; END';
		CREATE SCHEMA tenant; CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE tenant.part PARTITION OF event DEFAULT;
		INSERT INTO event VALUES (1); CREATE VIEW origin AS SELECT tableoid::regclass::text FROM event`})
	c.checkConflicts("", "DROP CAST (numeric AS bool)", []string{"SELECT get_flag()"}, nil)
	unaffected := []string{"SELECT email FROM customer", "/* page */ SELECT email FROM customer", "SELECT id FROM customer WHERE contact IS NOT NULL AND '' < email AND email <> 'x'"}
	for change, affected := range map[string][]string{
		"DROP CAST (bigint AS bool)":         {"SELECT try_cast()"},
		"DROP OPERATOR === (int, int)":       {"DO $$BEGIN PERFORM 1 === 1; EXCEPTION WHEN OTHERS THEN END$$"},
		"ALTER SCHEMA tenant RENAME TO acme": {"TABLE origin", "SELECT has_schema_privilege(reverse('emca'), 'USAGE')"},
		"ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA stage RENAME TO live": {
			`SET search_path = E'\154ive'; COMMIT; BEGIN; SELECT 1 / TABLE item`, `SET search_path = U&"\006cive"; COMMIT; BEGIN; SELECT 1 / TABLE item`,
		},
		"ALTER TYPE channel ADD VALUE 'email'": {
			"SELECT '{post,email}'::channel[]", "SELECT $$email$$::channel", "SELECT /* it's */ 'email'::channel", `SELECT 1 AS "it's", 'email'::channel`, `SELECT E'\'', 'email'::channel`,
		},
	} {
		c.checkConflicts("", change, affected, unaffected)
	}

	reader, err := pgconn.Connect(t.Context(), c.replicaDSN)
	testsupport.RequireNoError(t, err)
	defer reader.Close(context.WithoutCancel(t.Context()))
	c.querySession(reader, "BEGIN")
	reader.Frontend().Send(&pgproto3.Parse{Query: "TABLE customer"})
	reader.Frontend().Send(&pgproto3.Bind{DestinationPortal: "page"})
	testsupport.RequireNoError(t, reader.Exec(t.Context(), "SELECT 1").Close())
	c.checkConflicts("", "ALTER TYPE channel RENAME VALUE 'post' TO 'mail'", nil, nil)
	if actual := c.querySession(reader, "FETCH page"); !matchResult(actual, "40001...") {
		t.Errorf("FETCH from a portal: got %q, expected 40001", actual)
	}
}
