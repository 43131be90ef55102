package bench

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/lab/workload"
	"slipstream/internal/postgres/pgtest"
)

// newSmallOptions returns a scenario at a scale that two cores can run under the race detector.
func newSmallOptions(t *testing.T, scenario string) Options {
	t.Helper()
	options, err := NewOptions(scenario)
	if err != nil {
		t.Fatal(err)
	}
	options.Executable, options.Directory, options.OutputDirectory = clustertest.BuildExecutable(t), t.TempDir(), t.TempDir()
	options.PrimarySettings, options.StoreSettings = clustertest.GetSmallPrimarySettings(nil), clustertest.GetSmallSettings(nil)
	options.Dataset.ShipmentCount, options.Dataset.CustomerCount = 20_000, 1000
	options.ReplicaCount, options.BookingRate, options.BacklogCount, options.ClientCount = min(options.ReplicaCount, 1), 200, 500, 2
	options.WarmUp, options.Margin, options.Duration = 200*time.Millisecond, 200*time.Millisecond, 2*time.Second
	options.ProbeInterval, options.DashboardInterval = 20*time.Millisecond, 500*time.Millisecond
	return options
}

func runScenario(t *testing.T, options Options, observer Observer) *Result {
	t.Helper()
	result, err := Run(t.Context(), options, observer)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func requireVerified(t *testing.T, result *Result, replicaCount int) {
	t.Helper()
	if len(result.Failures) > 0 || result.VerifiedReplicaCount != replicaCount || result.VerifiedTableCount < 7 {
		t.Fatalf("%d tables were verified on %d replicas, expected all on %d; failures: %q", result.VerifiedTableCount, result.VerifiedReplicaCount, replicaCount, result.Failures)
	}
}

func TestLoadMeasuresEverySystem(t *testing.T) {
	t.Parallel()
	options := newSmallOptions(t, "concurrent-rebills")
	options.Peers, options.LongReader, options.PriorRebill = []string{SystemLogical, SystemStandby, SystemStandbyFeedback}, true, true
	var feedbackCount int64
	var manifest cluster.Manifest
	result := runScenario(t, options, Observer{OnReady: func(ready cluster.Manifest) { manifest = ready }, OnResult: func(*Result) {
		feedbackCount, _ = workload.QueryValue[int64](t.Context(), manifest.Primary.DSN, "SELECT count(xmin) FROM pg_replication_slots WHERE slot_name LIKE 'standby%'")
	}})
	requireVerified(t, result, 4)
	if feedbackCount != 1 {
		t.Errorf("%d standbys sent feedback, expected 1", feedbackCount)
	}
	if rebills := result.Load.Rebills; len(rebills) != 1 || rebills[0].RowCount != options.Dataset.ShipmentCount {
		t.Errorf("rebills = %+v, expected one round of %d rows", rebills, options.Dataset.ShipmentCount)
	}
	for _, name := range append(options.Peers, SystemSlipstream) {
		if !slices.ContainsFunc(result.Load.Systems, func(system SystemResult) bool {
			return system.Name == name && system.Lag.Count >= 200 && system.Lag.P50 > 0 && system.Replicas[0].CaughtUp
		}) {
			t.Errorf("no lag was measured for %s", name)
		}
		if !slices.ContainsFunc(result.Load.Resources.Processes, func(process ProcessUsage) bool { return process.Name == name && process.Kind == ProcessReplication }) {
			t.Errorf("no backend of the primary was attributed to %s", name)
		}
	}
	for _, kind := range []ProcessKind{ProcessGo, ProcessPostgres} {
		if !slices.ContainsFunc(result.Load.Resources.Processes, func(process ProcessUsage) bool {
			return process.Name == "replica-0" && process.Kind == kind && process.Cores > 0 && process.MemoryBytes > 0
		}) {
			t.Errorf("replica-0 has no %s usage in %+v", kind, result.Load.Resources.Processes)
		}
	}

	encoded, _ := os.ReadFile(filepath.Join(options.OutputDirectory, "result.json"))
	var decoded Result
	if err := json.Unmarshal(encoded, &decoded); err != nil || decoded.FormatSummary() != result.FormatSummary() || strings.Contains(string(encoded), "postgres://") {
		t.Errorf("result.json gives %q (%v), expected %q and no DSN", decoded.FormatSummary(), err, result.FormatSummary())
	}
	image, _ := os.ReadFile(filepath.Join(options.OutputDirectory, "lag.svg"))
	var svg struct {
		Lines []struct{} `xml:"polyline"`
	}
	if err := xml.Unmarshal(image, &svg); err != nil || len(svg.Lines) != 5 {
		t.Errorf("lag.svg has %d series (%v), expected 4 systems and the rate", len(svg.Lines), err)
	}
}

func TestScenariosReportTheirFigures(t *testing.T) {
	t.Parallel()
	for scenario, expected := range map[string]struct {
		replicaCount int
		figures      []string
	}{
		"kill-replica":      {1, []string{"longest_refusal_s", "slipstream_max_ms"}},
		"drain":             {1, []string{"relay_bookings_per_s", "replica_bookings_per_s", "relay_rebill_rows_per_s", "replica_rebill_rows_per_s"}},
		"reads":             {1, []string{"point_percent_of_store_socket", "fetch_percent_of_primary_tcp", "min_lsn_p99_ms"}},
		routerFaultScenario: {2, []string{"router_reads_per_s", "router_max_ms", "pgbouncer_reads_per_s", "pgbouncer_bookings_per_s"}},
		routerCostScenario:  {2, []string{"router_1_threads_per_s", "router_4_threads_per_s", "pgbouncer_per_s", "own_write_p99_ms"}},
		"seeding":           {2, []string{"base_backup_s", "seed_s", "seed_gib", "seed_go_peak_mib", "subscription_s"}},
		"cloning":           {2, []string{"base_backup_s", "clone_s", "peer_max_staleness_s"}},
	} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			var observer Observer
			options := newSmallOptions(t, scenario)
			if scenario == "seeding" {
				options.Peers = []string{SystemLogical}
			}
			if options.RouterCount > 0 {
				for _, program := range []string{"haproxy", "pgbouncer"} {
					if _, err := findProgram(program); err != nil {
						t.Skip(err)
					}
				}
				options.ReplicaCount, options.ReadRate, options.IdleClientCount = 2, 100, 5
			}
			if scenario == "reads" || scenario == routerCostScenario { // It fails at any refusal, so its reads have to outlast a pause of the machine.
				observer.OnReady = func(manifest cluster.Manifest) {
					pgtest.Exec(t, clustertest.Connect(t, manifest.Primary.DSN), "ALTER ROLE CURRENT_USER SET slipstream.wait_timeout = '1min'")
					for _, replica := range manifest.Replicas {
						pgtest.WaitUntil(t, "the replica has the setting", func() bool {
							timeout, _ := workload.QueryValue[string](t.Context(), replica.DSN, "SHOW slipstream.wait_timeout")
							return timeout == "1min"
						})
					}
				}
			}
			result := runScenario(t, options, observer)
			requireVerified(t, result, expected.replicaCount)
			for _, name := range expected.figures {
				if !slices.ContainsFunc(result.Figures, func(figure Figure) bool { return figure.Name == name && figure.Value > 0 }) {
					t.Errorf("%q lacks a positive %s", result.FormatSummary(), name)
				}
			}
		})
	}
}

func TestExistingDeploymentShowsPauseAndDamage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	if err := c.WriteManifest(); err != nil {
		t.Fatal(err)
	}
	options := newSmallOptions(t, "moderate")
	options.ManifestPath, options.Duration = c.Directory, 3*time.Second

	const pause = time.Second
	pauseReplica := sync.OnceFunc(func() {
		_ = c.Replicas[0].Signal(syscall.SIGSTOP)
		time.Sleep(pause)
		_ = c.Replicas[0].Signal(syscall.SIGCONT)
	})
	result := runScenario(t, options, Observer{OnProgress: func(Progress) { pauseReplica() }})
	requireVerified(t, result, 1)
	if lag := result.Load.Systems[0].Lag.Max; lag < toMilliseconds(pause-markerInterval) {
		t.Errorf("the maximum lag is %.0f ms, although the replica was paused for %s", lag, pause)
	}

	// The second run reuses the tables.
	if _, err := c.ConnectStore(t, 0).Exec(t.Context(), "UPDATE freight.shipment SET tariff_version = 7"); err != nil {
		t.Fatal(err)
	}
	options.ClientCount = 0
	result = runScenario(t, options, Observer{})
	for _, expected := range []string{"replica-0: wrong answer", "freight.shipment differs on replica-0", "checks=FAILED"} {
		if report := strings.Join(result.Failures, "\n") + result.FormatSummary(); !strings.Contains(report, expected) {
			t.Errorf("after damage the report lacks %q:\n%s", expected, report)
		}
	}
}

const deleteCustomersSQL = "DELETE FROM freight.customer WHERE ctid IN (SELECT ctid FROM freight.customer FOR UPDATE SKIP LOCKED)"

func TestUnexpectedSeedFailsRun(t *testing.T) {
	// The missing rows restart apply, which then finds a definition that no table copy repairs.
	checkDamageFailsRun(t, deleteCustomersSQL+"; UPDATE slipstream.table_state SET layout = 1", "replica-0 seeded again")
}

func TestUnexpectedRepairFailsRun(t *testing.T) {
	checkDamageFailsRun(t, deleteCustomersSQL, "replica-0 needed a repair")
}

func checkDamageFailsRun(t *testing.T, damageSQL, expectedFailure string) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{AllowsRepairs: true})
	if err := c.WriteManifest(); err != nil {
		t.Fatal(err)
	}
	options := newSmallOptions(t, "moderate")
	options.ManifestPath, options.ClientCount = c.Directory, 0
	store := c.ConnectStore(t, 0)
	damageStore := sync.OnceFunc(func() {
		// A running replica terminates a session whose row locks block apply.
		stopErr := c.Replicas[0].Signal(syscall.SIGSTOP)
		_, damageErr := store.Exec(t.Context(), damageSQL)
		if err := errors.Join(stopErr, damageErr, c.Replicas[0].Signal(syscall.SIGCONT)); err != nil {
			t.Error(err)
		}
	})
	result := runScenario(t, options, Observer{OnProgress: func(Progress) { damageStore() }})
	if report := strings.Join(result.Failures, "\n"); !strings.Contains(report, expectedFailure) {
		t.Errorf("the failures lack %q:\n%s", expectedFailure, report)
	}
}

func TestEveryScenarioIsValid(t *testing.T) {
	t.Parallel()
	for _, scenario := range Scenarios {
		options, _ := NewOptions(scenario.Name)
		if err := options.validate(); err != nil {
			t.Errorf("%s: %v", scenario.Name, err)
		}
		options.Peers, options.BookingRate = []string{"stanby"}, 0
		if err := options.validate(); err == nil || !strings.Contains(err.Error(), `"stanby"`) || !strings.Contains(err.Error(), "--rate") {
			t.Errorf("%s with a misspelled peer and no rate returned %v, expected both problems", scenario.Name, err)
		}
	}
}

func TestOrdersAreReplicated(t *testing.T) {
	t.Parallel()
	options := newSmallOptions(t, "orders")
	options.Peers = nil
	result := runScenario(t, options, Observer{})
	if requireVerified(t, result, 1); result.VerifiedTableCount != 11 {
		t.Errorf("%d tables were compared, expected 11", result.VerifiedTableCount)
	}
}

func TestProductionSchemaWithPostGISStaysOnTheWALDecoder(t *testing.T) {
	t.Parallel()
	pgtest.Start(t, nil).RequireExtensions(t, "postgis", "vector")
	options := newSmallOptions(t, "production-schema")
	options.Peers = nil
	result := runScenario(t, options, Observer{})
	if requireVerified(t, result, 1); result.Source != "wal" {
		t.Errorf("the source is %s, expected wal", result.Source)
	}
}

func TestClientsCountReadsAndWrongAnswers(t *testing.T) {
	t.Parallel()
	dataset := workload.Dataset{ShipmentCount: 100, CustomerCount: 1000}
	c := clustertest.Start(t, clustertest.Options{RelayCount: -1, ReplicaCount: -1})
	options := ClientOptions{DSNs: []string{c.PrimaryDSN}, ClientCount: 4, Rate: 200, Timeout: 3 * time.Second}
	if _, err := RunClients(t.Context(), options, 0, time.Second); err == nil || !strings.Contains(err.Error(), "no schema freight") {
		t.Errorf("without the tables RunClients returned %v, expected an error that names them", err)
	}
	if err := dataset.Create(t.Context(), c.PrimaryDSN, 1, false); err != nil {
		t.Fatal(err)
	}
	for _, isDamaged := range []bool{false, true} {
		if isDamaged {
			c.ExecPrimary(t, "UPDATE freight.customer SET booking_count = 1")
		}
		result, err := RunClients(t.Context(), options, 0, time.Second)
		if err != nil || (result.WrongAnswerCount > 0) != isDamaged || len(result.Seconds) != 1 || result.Seconds[0] != result.ReadResult || !isDamaged && result.Latency.Count == 0 {
			t.Errorf("with isDamaged=%t RunClients returned %+v and error %v", isDamaged, result, err)
		}
	}
}
