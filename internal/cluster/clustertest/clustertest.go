// Package clustertest starts clusters of real processes for end-to-end tests.
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

// Timeout bounds each wait of this package. It allows for the race detector on two busy cores.
const Timeout = 3 * time.Minute

const (
	pollInterval = 50 * time.Millisecond
	logTailBytes = 4000
)

// Options describes a test cluster. The zero value gives an empty primary, one relay and one replica.
type Options struct {
	// RelayCount and ReplicaCount default to 1. A negative value means none.
	RelayCount, ReplicaCount int
	RouterCount              int
	RoutesWrites             bool
	// Source is "wal", "pgoutput" or, by default, "auto".
	Source string
	// Fixture is SQL that runs on the primary, in one transaction, before any node starts.
	Fixture string
	// PrimaryDSN names a primary that the test has started. Without it the cluster runs its own.
	PrimaryDSN                     string
	PrimarySettings, StoreSettings map[string]string
	InitdbArguments                []string
	// StoreMedium defaults to $SLIPSTREAM_TEST_STORE_MEDIUM, and without that to storefiles.Disk.
	StoreMedium storefiles.Kind
	// ReplicaArguments are appended to each replica's command line.
	ReplicaArguments []string
	// RefusesKeylessTables starts the relays with --keyless-tables refuse.
	RefusesKeylessTables bool
	// ConfigureNode may change a node's configuration before its first start.
	ConfigureNode func(*cluster.NodeConfig)
	// Executable defaults to the result of BuildExecutable.
	Executable string
	// SkipReadyWait makes Start return as soon as the processes exist.
	SkipReadyWait bool
	// AllowsRepairs lets a replica recover without a seed from committed work that its store rejects. That could hide a defect.
	AllowsRepairs bool
}

// Cluster is a running cluster that is removed when its test ends.
type Cluster struct {
	*cluster.Cluster
}

// ForEachSource runs test as two parallel subtests, one for each source.
func ForEachSource(t *testing.T, test func(t *testing.T, source string)) {
	for _, source := range []string{"pgoutput", "wal"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			if source == "wal" {
				pgtest.RequireWALDecoder(t)
			}
			test(t, source)
		})
	}
}

// GetSmallSettings returns the memory parameters that let many servers share a small machine, overridden by settings.
// It must not size the WAL: a store would then not get its default segments and checkpoints.
func GetSmallSettings(settings map[string]string) map[string]string {
	merged := map[string]string{"shared_buffers": "64MB", "wal_buffers": "4MB", "maintenance_work_mem": "64MB"}
	maps.Copy(merged, settings)
	return merged
}

// GetSmallPrimarySettings adds PostgreSQL's default WAL size to GetSmallSettings, and so its default segments of 16 MB.
func GetSmallPrimarySettings(settings map[string]string) map[string]string {
	merged := map[string]string{"max_wal_size": "1GB", "min_wal_size": "80MB"}
	maps.Copy(merged, GetSmallSettings(settings))
	return merged
}

// Start starts a cluster on free ports and waits until it is ready. When the test ends, a data
// race or a panic in any node fails it, and a failed test prints the end of every log.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	testsupport.SkipIfShort(t)
	if options.Source == "wal" {
		pgtest.RequireWALDecoder(t)
	}
	executable := options.Executable
	if executable == "" {
		executable = BuildExecutable(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	started, err := cluster.Start(ctx, cluster.Options{
		Directory: t.TempDir(), Executable: executable, PrimaryDSN: options.PrimaryDSN, Source: options.Source,
		RelayCount: max(0, cmp.Or(options.RelayCount, 1)), ReplicaCount: max(0, cmp.Or(options.ReplicaCount, 1)),
		RouterCount: options.RouterCount, RoutesWrites: options.RoutesWrites,
		PrimarySettings: GetSmallPrimarySettings(options.PrimarySettings), StoreSettings: GetSmallSettings(options.StoreSettings),
		InitdbArguments: options.InitdbArguments, StoreMedium: cmp.Or(options.StoreMedium, storefiles.Kind(os.Getenv("SLIPSTREAM_TEST_STORE_MEDIUM")), storefiles.Disk),
		PreparePrimary: func(ctx context.Context, dsn string) error {
			conn, err := pgx.Connect(ctx, dsn)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			_, err = conn.Exec(ctx, options.Fixture)
			return err
		},
		ConfigureNode: func(config *cluster.NodeConfig) {
			config.Environment = append(config.Environment, "GORACE=atexit_sleep_ms=0")
			if config.Role == cluster.RoleReplica {
				config.Arguments = append(config.Arguments, options.ReplicaArguments...)
			} else if options.RefusesKeylessTables {
				config.Arguments = append(config.Arguments, "--keyless-tables", "refuse")
			}
			if options.ConfigureNode != nil {
				options.ConfigureNode(config)
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{started}
	t.Cleanup(func() {
		if err := c.Kill(); err != nil {
			t.Error(err)
		}
		if !options.AllowsRepairs {
			c.checkNoRepair(t)
		}
		c.inspectLogs(t)
	})
	if !options.SkipReadyWait {
		c.AwaitReady(t)
	}
	return c
}

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )`)

func (c *Cluster) inspectLogs(t testing.TB) {
	var paths []string
	if c.Primary != nil {
		paths = append(paths, c.Primary.LogPath())
	}
	for _, node := range c.Nodes() {
		log, _ := os.ReadFile(node.LogPath())
		if match := crashPattern.FindIndex(log); match != nil {
			t.Errorf("%s reported:\n%s", node.Name, bytes.TrimSpace(log[match[0]:min(len(log), match[0]+2*logTailBytes)]))
		}
		paths = append(paths, node.LogPath())
		if node.Role == cluster.RoleReplica {
			paths = append(paths, filepath.Join(node.StoreDirectory(), "postgres.log"))
		}
	}
	if t.Failed() {
		for _, path := range paths {
			name, _ := filepath.Rel(c.Directory, path)
			t.Logf("end of %s:\n%s", name, cluster.ReadLogTail(path, logTailBytes))
		}
	}
}

// checkNoRepair tolerates the attempts that precede a seed, which tests count themselves.
func (c *Cluster) checkNoRepair(t testing.TB) {
	for _, node := range c.Replicas {
		log, _ := os.ReadFile(node.LogPath())
		if offset := bytes.LastIndex(log, []byte("the store has rejected committed work")); offset > bytes.LastIndex(log, []byte("the replica has to seed")) {
			line, _, _ := bytes.Cut(log[offset:], []byte("\n"))
			t.Errorf("%s reported: %s", node.Name, line)
		}
	}
}

// AwaitReady waits until every node is ready. It fails the test if one is not running.
func (c *Cluster) AwaitReady(t testing.TB) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	if err := c.WaitUntilReady(ctx); err != nil {
		t.Fatal(err)
	}
}

// Connect opens a connection that is closed when the test ends.
func Connect(t testing.TB, dsn string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), dsn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// ConnectPrimary opens a connection to the primary.
func (c *Cluster) ConnectPrimary(t testing.TB) *pgx.Conn {
	t.Helper()
	return Connect(t, c.PrimaryDSN)
}

// ConnectReplica opens a connection to a replica's gateway.
func (c *Cluster) ConnectReplica(t testing.TB, index int) *pgx.Conn {
	t.Helper()
	return Connect(t, c.Replicas[index].DSN())
}

// LongWaitParameter follows a replica's DSN. A read then outlasts a pause of the machine, which makes the replica stale.
const LongWaitParameter = "&options=-cslipstream.wait_timeout%3D1min"

// ConnectReplicaWithLongWait is ConnectReplica with LongWaitParameter.
func (c *Cluster) ConnectReplicaWithLongWait(t testing.TB, index int) *pgx.Conn {
	t.Helper()
	return Connect(t, c.Replicas[index].DSN()+LongWaitParameter)
}

// ConnectStore opens a superuser connection to a replica's store, past its gateway.
func (c *Cluster) ConnectStore(t testing.TB, index int) *pgx.Conn {
	t.Helper()
	dsn, directory, err := c.Replicas[index].OpenStoreSocket()
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	return Connect(t, dsn)
}

// ExecPrimary runs SQL on a new connection to the primary. It may hold several statements if it has no arguments.
func (c *Cluster) ExecPrimary(t testing.TB, sql string, arguments ...any) {
	t.Helper()
	conn := c.ConnectPrimary(t)
	defer conn.Close(t.Context())
	if _, err := conn.Exec(t.Context(), sql, arguments...); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
}

// GetReplicaStatus returns a replica's /status.
func (c *Cluster) GetReplicaStatus(t testing.TB, index int) admin.ReplicaStatus {
	t.Helper()
	return getStatus[admin.ReplicaStatus](t, c.Replicas[index])
}

// GetRelayStatus returns a relay's /status.
func (c *Cluster) GetRelayStatus(t testing.TB, index int) admin.RelayStatus {
	t.Helper()
	return getStatus[admin.RelayStatus](t, c.Relays[index])
}

// GetRouterStatus returns a router's /status.
func (c *Cluster) GetRouterStatus(t testing.TB, index int) admin.RouterStatus {
	t.Helper()
	return getStatus[admin.RouterStatus](t, c.Routers[index])
}

func getStatus[T any](t testing.TB, node *cluster.Node) (status T) {
	t.Helper()
	retryUntilSuccess(t, node, "answers /status", func(ctx context.Context) (err error) {
		status, err = admin.GetStatus[T](ctx, node.AdminURL())
		return err
	})
	return status
}

// retryUntilSuccess calls attempt until it returns nil. It fails the test after Timeout, or when node exits.
func retryUntilSuccess(t testing.TB, node *cluster.Node, description string, attempt func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	var reason error
	for {
		err := attempt(ctx)
		if err == nil {
			return
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-node.Exited():
			t.Fatalf("%s exited during the wait until it %s: %v", node.Name, description, reason)
		case <-ctx.Done():
			t.Fatalf("timeout during the wait until %s %s: %v", node.Name, description, reason)
		case <-time.After(pollInterval):
		}
	}
}
