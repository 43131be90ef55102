package cluster

import (
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestInlineEnvironmentKeepsExplicitParameters(t *testing.T) {
	t.Parallel()
	environment := map[string]string{"PGHOST": "127.0.0.9", "PGPORT": "7", "PGUSER": "other", "PGPASSWORD": `a 'b' \&+`, "PGDATABASE": "fallback"}
	for dsn, expected := range map[string]string{
		"postgres://app@127.0.0.1:5/shop":             `127.0.0.1 5 app a 'b' \&+ shop`,
		"postgresql://app:own@127.0.0.1/?dbname=shop": `127.0.0.1 7 app own shop`,
		"postgres://": `127.0.0.9 7 other a 'b' \&+ fallback`,
		"postgres://127.0.0.1:5,127.0.0.2:6?sslmode=allow": `127.0.0.1 5 other a 'b' \&+ fallback`,
		"host=127.0.0.1 user=app":                          `127.0.0.1 7 app a 'b' \&+ fallback`,
	} {
		config, err := pgconn.ParseConfig(inlineEnvironment(dsn, func(name string) string { return environment[name] }))
		if err != nil {
			t.Errorf("%s: %v", dsn, err)
			continue
		}
		if actual := strings.Join([]string{config.Host, strconv.Itoa(int(config.Port)), config.User, config.Password, config.Database}, " "); actual != expected {
			t.Errorf("%s gives %s, expected %s", dsn, actual, expected)
		}
	}
}
