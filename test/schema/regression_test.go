package schema

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/lab/checksum"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/relay/server"
	"slipstream/internal/testsupport"
)

var (
	regressDirectory = flag.String("regress-dir", "", "src/test/regress of the PostgreSQL under test, readable by the server, and with regress.so if it can be built")
	regressSource    = flag.String("regress-source", "auto", "the relay's --source")
	regressFirst     = flag.Int("regress-first", 0, "index of the first schedule group that is replicated; earlier groups precede the seed")
	regressLast      = flag.Int("regress-last", 99, "index of the last schedule group")
)

const (
	// skippedScript writes invalid UTF-8 through a C function, which causes a seed.
	skippedScript = "encoding"
	// naturallyDifferentViews read system catalogs or sample pages.
	naturallyDifferentViews = `pg_get_viewdef(c.oid) ~ 'TABLESAMPLE|pg_class|pg_stat|pg_locks|pg_rewrite|random\(|now\(|CURRENT_'`
)

// Outcomes of a relation. Each follows its kind, "table" or "view".
const (
	outcomeMatched = "s that match"
	outcomeRefused = "s refused with a documented reason"
	// minimumMatchedPercent applies to the relations of each kind that the primary can read.
	minimumMatchedPercent = 85
)

// documentedRefusalPattern matches the reasons of docs/replicated-objects.md that the scripts cause.
var documentedRefusalPattern = regexp.MustCompile(`generated column|REPLICA IDENTITY is NOTHING|replica identity index|it is unlogged|` +
	`holds type|has not been populated|foreign tables|user-defined|hash-partitioned by an enum`)

// TestRegressionScripts runs PostgreSQL's own regression scripts on the primary. After the seed and after
// each schedule group, every table and view of the replica must match the primary or refuse with a documented reason, and most must match.
func TestRegressionScripts(t *testing.T) {
	if *regressDirectory == "" {
		t.Skip("needs -regress-dir")
	}
	primary := pgtest.StartPrimary(t, map[string]string{"max_prepared_transactions": "10", "max_locks_per_transaction": "512", "shared_buffers": "128MB"})
	groups := readSchedule(t)
	groups = groups[:min(len(groups), *regressLast+1)]
	for _, scripts := range groups[:*regressFirst] {
		runScripts(t, primary, scripts)
	}
	c := clustertest.Start(t, clustertest.Options{Source: *regressSource, PrimaryDSN: primary.TCPDSN()})
	outcomes := map[string]string{}
	compareRelations(t, c, outcomes)
	seedCount := uint64(1)
	for index, scripts := range groups[*regressFirst:] {
		runScripts(t, primary, scripts)
		c.ExecPrimary(t, "SELECT FROM slipstream.capture_state FOR UPDATE; SELECT slipstream.audit_catalogs()")
		compareRelations(t, c, outcomes)
		status := c.GetReplicaStatus(t, 0)
		if status.LocalTypesReason != "" {
			t.Errorf("a type lacks the primary's OID: %s", status.LocalTypesReason)
		}
		t.Logf("group %d (%d scripts from %s): %d undescribed commits, %d seeds; %s",
			*regressFirst+index, len(scripts), scripts[0], c.GetRelayStatus(t, 0).UndescribedCommits, status.SeedCount, status.SeedReason)
		// alter_table moves a table into pg_catalog, out of it, and back.
		if slices.Contains(scripts, "alter_table") && strings.Contains(status.SeedReason, "a system schema") {
			seedCount = min(status.SeedCount, seedCount+3)
		}
		if status.SeedCount != seedCount || status.WatchdogResolutions != 0 {
			t.Fatalf("%d seeds and %d watchdog resolutions, expected %d and 0", status.SeedCount, status.WatchdogResolutions, seedCount)
		}
	}
	checkCommand(t, c, true, "tables are equal", "verify")
	comparePreflight(t, c)
	t.Logf("status lists %d refused tables at the end", len(c.GetReplicaStatus(t, 0).UnavailableTables))
	counts := map[string]int{}
	for _, outcome := range outcomes {
		counts[outcome]++
	}
	for _, outcome := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%s: %d", outcome, counts[outcome])
	}
	for _, kind := range []string{"table", "view"} {
		matchedCount, refusedCount := counts[kind+outcomeMatched], counts[kind+outcomeRefused]
		if kind == "table" && matchedCount == 0 || 100*matchedCount < minimumMatchedPercent*(matchedCount+refusedCount) {
			t.Errorf("%d %ss match and %d are refused, expected at least %d%% to match", matchedCount, kind, refusedCount, minimumMatchedPercent)
		}
	}
}

// comparePreflight fails unless preflight lists exactly the tables that the replica refuses, now or after a write of an xml value.
func comparePreflight(t *testing.T, c *clustertest.Cluster) {
	report, err := server.Preflight(t.Context(), server.Config{PrimaryDSN: c.PrimaryDSN, Source: *regressSource})
	testsupport.RequireNoError(t, cmp.Or(err, report.Err()))
	primary, replica := c.ConnectPrimary(t), c.ConnectReplicaWithLongWait(t, 0)
	pgtest.Exec(t, primary, "SET search_path = pg_catalog")
	for _, name := range pgtest.QueryValue[[]string](t, primary, `SELECT ARRAY(SELECT oid::regclass::text FROM pg_class WHERE oid >= 16384
		AND relkind IN ('r', 'p', 'm', 'f') AND relpersistence <> 't' AND relnamespace <> 'slipstream'::regnamespace)`) {
		_, err := replica.Exec(t.Context(), "SELECT count(*) FROM "+name)
		index := slices.IndexFunc(report.RefusedTables, func(table setup.RefusedTable) bool { return table.Name == name })
		isListed := index >= 0
		if isListed && err == nil && strings.HasSuffix(report.RefusedTables[index].Reason, "the first write of one refuses the table") {
			continue
		}
		if isListed != (pgtest.GetSQLState(err) == "55000") {
			t.Errorf("table %s: preflight lists it: %t; reading it gives the error %v", name, isListed, err)
		}
	}
}

func readSchedule(t *testing.T) (groups [][]string) {
	schedule, err := os.ReadFile(filepath.Join(*regressDirectory, "parallel_schedule"))
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(schedule)) {
		if scripts, isGroup := strings.CutPrefix(line, "test:"); isGroup {
			groups = append(groups, slices.DeleteFunc(strings.Fields(scripts), func(script string) bool { return script == skippedScript }))
		}
	}
	return groups
}

// runScripts ignores the scripts' output: many of their statements are meant to fail.
func runScripts(t *testing.T, primary *pgtest.Server, scripts []string) {
	var group errgroup.Group
	group.SetLimit(8)
	for _, script := range scripts {
		group.Go(func() error {
			command := exec.CommandContext(t.Context(), primary.Installation().GetProgramPath("psql"), "--no-psqlrc", "--quiet",
				"--file", filepath.Join(*regressDirectory, "sql", script+".sql"), primary.DSN(pgtest.Database))
			command.Env = append(os.Environ(), "PG_ABS_SRCDIR="+*regressDirectory, "PG_ABS_BUILDDIR="+*regressDirectory, "PG_LIBDIR="+*regressDirectory, "PG_DLSUFFIX=.so")
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("script %s: %w: %s", script, err, output[max(0, len(output)-500):])
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}

// compareRelations records the outcome for each relation. It compares a view only once.
func compareRelations(t *testing.T, c *clustertest.Cluster, outcomes map[string]string) {
	c.WaitUntilCaughtUp(t)
	primary, replica := connectForChecksums(t, c.PrimaryDSN), connectForChecksums(t, c.Replicas[0].DSN())
	defer primary.Close(context.Background())
	defer replica.Close(context.Background())
	pgtest.Exec(t, replica, "SET slipstream.max_staleness = 'off'; SET slipstream.wait_timeout = '1min'")
	rows, _ := primary.Query(t.Context(), `
		SELECT CASE relkind WHEN 'v' THEN 'view' ELSE 'table' END, c.oid::regclass::text FROM pg_class c
		WHERE c.oid >= 16384 AND relpersistence <> 't' AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'slipstream')
		  AND (relkind = 'r' OR relkind = 'v' AND NOT `+naturallyDifferentViews+")") // CollectRows returns the error.
	relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Kind, Name string }])
	if err != nil {
		t.Fatal(err)
	}
	for _, relation := range relations {
		if previous := outcomes[relation.Name]; strings.HasPrefix(previous, "view") || strings.HasSuffix(previous, "wrong") {
			continue
		}
		expected, err := checksum.Compute(t.Context(), primary, relation.Name)
		if err != nil {
			outcomes[relation.Name] = relation.Kind + "s that fail on the primary"
			continue
		}
		var actual checksum.Checksum
		pgtest.WaitUntil(t, relation.Name+" is copied", func() bool {
			actual, err = checksum.Compute(t.Context(), replica, relation.Name)
			return err == nil || !strings.Contains(err.Error(), "being copied") && pgtest.GetSQLState(err) != "40001"
		})
		switch {
		case err == nil && actual == expected:
			outcomes[relation.Name] = relation.Kind + outcomeMatched
		case pgtest.GetSQLState(err) == "55000" && documentedRefusalPattern.MatchString(err.Error()):
			if outcomes[relation.Name] != relation.Kind+outcomeRefused {
				t.Logf("%s %s: %v", relation.Kind, relation.Name, err)
			}
			outcomes[relation.Name] = relation.Kind + outcomeRefused
		default:
			outcomes[relation.Name] = relation.Kind + "s that are wrong"
			t.Errorf("%s %s: checksum %v and error %v, expected %v", relation.Kind, relation.Name, actual, err, expected)
		}
	}
}

func connectForChecksums(t *testing.T, dsn string) *pgx.Conn {
	conn, err := checksum.Connect(t.Context(), dsn)
	if err != nil {
		t.Fatal(err)
	}
	// Functions of the scripts use unqualified names.
	pgtest.Exec(t, conn, "SET search_path = public; SET statement_timeout = '10s'")
	return conn
}
