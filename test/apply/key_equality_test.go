package apply

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
)

// formatIdentityIndex returns the statements that make a unique index on keyColumns the replica identity of table.
func formatIdentityIndex(table, index, keyColumns string) string {
	return fmt.Sprintf("CREATE UNIQUE INDEX %[2]s ON %[1]s (%[3]s); ALTER TABLE %[1]s REPLICA IDENTITY USING INDEX %[2]s;", table, index, keyColumns)
}

func TestKeysHaveTheEqualityOfTheirIndex(t *testing.T) {
	const accountsSQL = `CREATE TABLE accounts (tenant int NOT NULL, login citext NOT NULL, balance int);
		INSERT INTO accounts VALUES (1, 'ANN', 10), (1, 'ann', 20), (1, 'Ann', 30), (1, 'aNN', 40);`
	changeAccounts := func(s *scenario) {
		s.exec("DELETE FROM accounts WHERE balance = 20", "UPDATE accounts SET login = 'anN' WHERE balance = 30")
		for range 3 { // A recurring update finds its row by address.
			s.exec("UPDATE accounts SET balance = balance + 1 WHERE balance >= 40")
			s.compareTables()
		}
	}
	const containersSQL = `CREATE TABLE containers (code varchar NOT NULL, weight int);
		INSERT INTO containers SELECT 'k' || n || '  ', 0 FROM generate_series(1, 20000) n;`
	trimCodes := func(s *scenario) {
		continueLarge := s.begin("UPDATE containers SET code = rtrim(code);" + pad)
		s.waitForChanges(20_000)
		continueLarge("COMMIT")
	}
	runCases(t, clustertest.Options{Fixture: "CREATE EXTENSION citext"}, []testCase{
		{"repeated_column", accountsSQL + formatIdentityIndex("accounts", "identity", "tenant, login, login text_ops"), changeAccounts},
		{"only_repeated_column", accountsSQL + formatIdentityIndex("accounts", "identity", "login, login text_ops DESC"), changeAccounts},
		{"padded_keys", containersSQL + formatIdentityIndex("containers", "identity", "code bpchar_ops"), trimCodes},
		{"finer_equality", `CREATE TABLE codes (code varchar NOT NULL, weight int); INSERT INTO codes VALUES ('a', 1);` +
			formatIdentityIndex("codes", "padded", "code bpchar_ops"), func(s *scenario) {
			s.exec("UPDATE codes SET weight = 2; CREATE UNIQUE INDEX exact ON codes (code)")
			s.compareTables()
			s.exec("ALTER TABLE codes REPLICA IDENTITY USING INDEX exact")
			s.compareTables()
			s.exec("DROP INDEX padded; INSERT INTO codes VALUES ('a ', 3)")
			s.compareTables()
			s.exec("DELETE FROM codes WHERE weight = 3")
		}},
	})
}
