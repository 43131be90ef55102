package bench

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"slipstream/internal/lab/job"
	"slipstream/internal/lab/workload"
	"slipstream/internal/storefiles"
)

// The systems whose replicas a run can measure.
const (
	SystemSlipstream      = "slipstream"
	SystemLogical         = "logical"
	SystemStandby         = "standby"
	SystemStandbyFeedback = "standby-feedback"
)

// The values of Options.Kill.
const (
	KillReplica = "replica"
	KillRelay   = "relay"
	KillStore   = "store"
	// KillMemory kills a replica and its store, and deletes their files in memory.
	KillMemory = "memory"
)

var killKinds = []string{KillReplica, KillRelay, KillStore, KillMemory}

// While a rebill is open the primary cannot prune any row version, and each update of a popular customer
// visits all of them. With highSkew the primary itself then cannot hold 40,000 bookings/s
// (journal/decisions/benchmarks/benchmark-workload.md), so the scenarios with a rebill use moderateSkew.
const (
	moderateSkew = 0.6
	highSkew     = 0.99
)

// Options describes one run. The fields without a JSON name are local paths or hold secrets.
type Options struct {
	Scenario string `json:"scenario"`
	// Seed determines the data and the key distribution. With zero a run draws its own.
	Seed uint64 `json:"seed,string"`

	// Directory holds the nodes' data and is kept. By default a temporary one is used and removed.
	Directory            string `json:"-"`
	Executable           string `json:"-"`
	PostgresBinDirectory string `json:"-"`
	// BasePort is the first of the consecutive loopback ports that the servers use. With zero they use free ports.
	BasePort int `json:"-"`
	// ManifestPath names the cluster.json of an existing deployment to drive. Nothing is started then.
	ManifestPath string `json:"-"`
	// ExternalTargets are further replicas of that deployment's primary, each as SYSTEM=DSN.
	ExternalTargets []string `json:"-"`
	// OutputDirectory, if set, receives the result, the plot, the logs and the profiles.
	OutputDirectory string `json:"-"`

	ReplicaCount     int               `json:"replicas"`
	RelayCount       int               `json:"relays"`
	RouterCount      int               `json:"routers,omitempty"`
	Source           string            `json:"source"`
	StoreMedium      storefiles.Kind   `json:"store_medium"`
	Peers            []string          `json:"peers"`
	PeerReplicaCount int               `json:"peer_replicas"`
	PrimarySettings  map[string]string `json:"primary_settings,omitempty"`
	StoreSettings    map[string]string `json:"store_settings,omitempty"`
	RelayArguments   []string          `json:"relay_arguments,omitempty"`
	ReplicaArguments []string          `json:"replica_arguments,omitempty"`

	Dataset     workload.Dataset `json:"dataset"`
	BookingRate float64          `json:"booking_rate"`
	// ZipfExponent is the skew of the customers that bookings update.
	ZipfExponent float64 `json:"zipf_exponent"`
	// PriorRebill rebills and vacuums once before the replicas attach, so that they can size their free space from the primary's statistics.
	PriorRebill bool `json:"prior_rebill"`
	// BacklogCount is the number of bookings that the drain scenario accumulates.
	BacklogCount int64 `json:"backlog"`

	// RebillCount rebills share the shipments and run at once. AbortCount of them roll back.
	RebillCount      int  `json:"rebills"`
	AbortCount       int  `json:"aborted_rebills"`
	RoundCount       int  `json:"rounds"`
	RebillSavepoint  bool `json:"rebill_savepoint"`
	RebillContention bool `json:"rebill_contention"`

	// Job runs once under the load, in place of the rebills.
	Job *job.Job `json:"job,omitempty"`

	// ClientCount clients read from each replica. DashboardCount of them run the aggregate query.
	ClientCount       int           `json:"clients_per_replica"`
	DashboardCount    int           `json:"dashboards_per_replica"`
	QueryInterval     time.Duration `json:"query_interval_ns"`
	DashboardInterval time.Duration `json:"dashboard_interval_ns"`
	LongReader        bool          `json:"long_reader"`
	Kill              string        `json:"kill,omitempty"`
	// ReadRate and IdleClientCount are for the scenarios with a router.
	ReadRate        float64 `json:"read_rate,omitempty"`
	IdleClientCount int     `json:"idle_clients,omitempty"`

	// WarmUp precedes the measured time. That lasts at least Duration, and includes Margin before and after each round of rebills.
	WarmUp         time.Duration `json:"warm_up_ns"`
	Duration       time.Duration `json:"duration_ns"`
	Margin         time.Duration `json:"margin_ns"`
	ProbeInterval  time.Duration `json:"probe_interval_ns"`
	CatchUpTimeout time.Duration `json:"catch_up_timeout_ns"`
	// ProfileDuration, if not zero, is the length of the CPU profiles taken from the start of the first rebill.
	ProfileDuration time.Duration `json:"profile_ns,omitempty"`
}

// Scenario is a named set of options together with the procedure that measures it.
type Scenario struct {
	Name, Description string
	configure         func(*Options)
	measure           func(*run) error
}

// DefaultScenario is the scenario that the others modify.
const DefaultScenario = "rebill"

// JobScenario is the scenario that measures Options.Job.
const JobScenario = "jobs"

const (
	routerFaultScenario = "router-faults"
	routerCostScenario  = "router-cost"
)

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{DefaultScenario, "3 replicas, 40,000 bookings/s, a 5M-row rebill and 25 clients per replica", func(*Options) {}, (*run).measureLoad},
	{"full", "the same on 12 replicas, with 300 clients", func(o *Options) { o.ReplicaCount = 12 }, (*run).measureLoad},
	{JobScenario, "each job of --job and --generate at 3,000 bookings/s, on 1 replica beside a standby", func(o *Options) {
		o.ReplicaCount, o.Peers, o.BookingRate, o.RebillCount, o.Dataset.ShipmentCount = 1, []string{SystemStandbyFeedback}, 3000, 0, 100_000
		o.WarmUp, o.Margin, o.Duration = 2*time.Second, 2*time.Second, time.Second
	}, (*run).measureLoad},
	{"moderate", "15,000 bookings/s and no rebill", func(o *Options) {
		o.BookingRate, o.RebillCount, o.ZipfExponent = 15_000, 0, highSkew
	}, (*run).measureLoad},
	{"bookings", "100,000 bookings/s, no rebill and no clients", func(o *Options) {
		o.BookingRate, o.RebillCount, o.ClientCount, o.DashboardCount, o.Dataset.ShipmentCount = 100_000, 0, 0, 0, 100_000
	}, (*run).measureLoad},
	{"large-transaction", "a 20M-row rebill on 1 replica at 5,000 bookings/s, for the peak memory", func(o *Options) {
		o.ReplicaCount, o.BookingRate, o.DashboardCount, o.Dataset.ShipmentCount = 1, 5000, 0, 20_000_000
	}, (*run).measureLoad},
	{"concurrent-rebills", "4 rebills at once, one of which aborts", func(o *Options) { o.RebillCount, o.AbortCount = 4, 1 }, (*run).measureLoad},
	{"long-reader", "one snapshot held for 10 minutes on 1 replica", func(o *Options) {
		o.ReplicaCount, o.LongReader, o.Duration = 1, true, 10*time.Minute
	}, (*run).measureLoad},
	{"wide-rows", "8 kB TOASTed values: 2,000 bookings/s and a 200,000-row rebill", func(o *Options) {
		o.BookingRate, o.Dataset = 2000, workload.Dataset{ShipmentCount: 200_000, CustomerCount: 20_000, DocumentBytes: 8192}
	}, (*run).measureLoad},
	{"uuid-keys", "random uuid primary keys", func(o *Options) { o.Dataset.UUIDKeys = true }, (*run).measureLoad},
	{"production-schema", "a geography under GiST, a vector, an append-only log and a keyless join table", func(o *Options) {
		o.Dataset.ProductionSchema, o.Peers = true, []string{SystemStandbyFeedback}
	}, (*run).measureLoad},
	{"orders", "3,000 orders/s of 15 wide rows with jsonb and 17 indexes, and a 2M-row rebill, on 1 replica beside a standby", func(o *Options) {
		o.ReplicaCount, o.Peers, o.BookingRate, o.Dataset.ShipmentCount, o.Dataset.Orders = 1, []string{SystemStandbyFeedback}, 3000, 2_000_000, true
	}, (*run).measureLoad},
	{"many-tables", "the bookings spread over 200 tables", func(o *Options) { o.Dataset.PartitionCount = 100 }, (*run).measureLoad},
	{"kill-replica", "SIGKILL of a replica late in the rebill", func(o *Options) { o.Kill = KillReplica }, (*run).measureLoad},
	{"kill-relay", "SIGKILL of the active one of 2 relays late in the rebill", func(o *Options) { o.Kill, o.RelayCount = KillRelay, 2 }, (*run).measureLoad},
	{"drain", "a relay, then a replica, drains a backlog of 3M bookings and one of a 5M-row rebill", func(o *Options) {
		o.ReplicaCount, o.BookingRate, o.RebillSavepoint = 1, 120_000, false
	}, (*run).measureDrain},
	{"reads", "the gateway against direct connections, and min_lsn latency at 15,000 bookings/s", func(o *Options) {
		o.ReplicaCount, o.BookingRate, o.ClientCount, o.Dataset.ShipmentCount = 1, 15_000, 8, 2_000_000
	}, (*run).measureReads},
	{routerFaultScenario, "50,000 skewed reads/s through a router and through PgBouncer, under the load of rebill, while replicas fail", func(o *Options) {
		o.RouterCount, o.ReadRate, o.ClientCount = 1, 50_000, 200
	}, (*run).measureRouterFaults},
	{routerCostScenario, "point queries through a router and through PgBouncer, and 19,000 idle clients", func(o *Options) {
		o.RouterCount, o.IdleClientCount, o.ClientCount, o.Dataset.ShipmentCount = 1, 19_000, 48, 1_000_000
	}, (*run).measureRouterCost},
	{"seeding", "seeding 20M rows at 10,000 bookings/s against a standby from pg_basebackup", func(o *Options) {
		o.ReplicaCount, o.BookingRate, o.Dataset.ShipmentCount = 0, 10_000, 20_000_000
	}, (*run).measureSeeding},
	{"cloning", "a clone of a replica with 20M rows at 10,000 bookings/s against a standby from pg_basebackup", func(o *Options) {
		o.ReplicaCount, o.BookingRate, o.Dataset.ShipmentCount = 1, 10_000, 20_000_000
	}, (*run).measureCloning},
}

func findScenario(name string) (Scenario, error) {
	var names []string
	for _, scenario := range Scenarios {
		if scenario.Name == name {
			return scenario, nil
		}
		names = append(names, scenario.Name)
	}
	return Scenario{}, fmt.Errorf("unknown scenario %q: expected one of %s", name, strings.Join(names, ", "))
}

// NewOptions returns the options of a scenario.
func NewOptions(scenarioName string) (Options, error) {
	scenario, err := findScenario(scenarioName)
	if err != nil {
		return Options{}, err
	}
	options := Options{
		Scenario: scenario.Name, ReplicaCount: 3, RelayCount: 1, Source: "auto", StoreMedium: storefiles.Auto, PeerReplicaCount: 1,
		Dataset:     workload.Dataset{ShipmentCount: 5_000_000, CustomerCount: 100_000},
		BookingRate: 40_000, ZipfExponent: moderateSkew, BacklogCount: 3_000_000,
		RebillCount: 1, RoundCount: 1, RebillSavepoint: true, RebillContention: true,
		ClientCount: 25, DashboardCount: 1, QueryInterval: 100 * time.Millisecond, DashboardInterval: 10 * time.Second,
		WarmUp: 5 * time.Second, Duration: 30 * time.Second, Margin: 5 * time.Second,
		ProbeInterval: 5 * time.Millisecond, CatchUpTimeout: 5 * time.Minute,
	}
	scenario.configure(&options)
	return options, nil
}

func (o Options) validate() error {
	failures := []error{o.Dataset.Validate()}
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			failures = append(failures, fmt.Errorf(format, arguments...))
		}
	}
	peerSystems := []string{SystemLogical, SystemStandby, SystemStandbyFeedback}
	for index, peer := range o.Peers {
		require(slices.Contains(peerSystems, peer), "unknown peer %q: expected one of %s", peer, strings.Join(peerSystems, ", "))
		require(slices.Index(o.Peers, peer) == index, "peer %q is listed twice", peer)
	}
	for _, target := range o.ExternalTargets {
		require(strings.Index(target, "=") > 0, "--target must have the form SYSTEM=DSN")
	}
	require(o.BookingRate > 0, "--rate is %g, but must be positive", o.BookingRate)
	require(o.ZipfExponent >= 0, "--zipf-exponent is %g, but must not be negative", o.ZipfExponent)
	require(o.BacklogCount > 0 && o.RoundCount > 0, "--backlog (%d) and --rounds (%d) must be positive", o.BacklogCount, o.RoundCount)
	require(o.RebillCount >= 0 && o.RebillCount <= workload.RegionCount, "--rebills is %d, but must be from 0 to %d", o.RebillCount, workload.RegionCount)
	require(o.AbortCount >= 0 && o.AbortCount <= o.RebillCount, "--aborted-rebills is %d, but must be from 0 to --rebills (%d)", o.AbortCount, o.RebillCount)
	require(min(o.Duration, o.ProbeInterval, o.QueryInterval, o.DashboardInterval, o.CatchUpTimeout) > 0, "--duration, --catch-up-timeout and every interval must be positive")
	require(o.Kill == "" || slices.Contains(killKinds, o.Kill), "--kill is %q: expected one of %s", o.Kill, strings.Join(killKinds, ", "))
	require(o.Job == nil || !slices.Contains(o.Peers, SystemLogical), "the peer %s does not replicate the tables of a job", SystemLogical)
	require(o.Job == nil || o.RebillCount == 0, "a job runs in place of the rebills: use the scenario %s, or --rebills 0", JobScenario)
	require(o.Kill == "" || (o.RebillCount > 0 && o.ReplicaCount > 0), "--kill needs a rebill and a replica")

	hasRouter := o.Scenario == routerFaultScenario || o.Scenario == routerCostScenario
	require(!hasRouter || o.ReplicaCount >= 2 && o.RelayCount == 1 && o.ClientCount > 0, "scenario %s needs at least 2 replicas, 1 relay and a client", o.Scenario)
	require(o.Scenario != routerFaultScenario || o.ReadRate > 0, "--read-rate is %g, but must be positive", o.ReadRate)
	require(o.Scenario != routerCostScenario || o.IdleClientCount > 0, "--idle-clients is %d, but must be positive", o.IdleClientCount)
	controlsNodes := hasRouter || slices.Contains([]string{"drain", "reads", "seeding", "cloning"}, o.Scenario)
	require(!controlsNodes || len(o.Peers) == 0 || o.Scenario == "seeding", "scenario %s takes no --peers", o.Scenario)
	require(o.Scenario != "seeding" || len(o.Peers) == 0 || slices.Equal(o.Peers, []string{SystemLogical}), "scenario seeding takes no other --peers than logical")
	require(!controlsNodes || hasRouter || o.Scenario == "seeding" || (o.ReplicaCount == 1 && o.RelayCount == 1), "scenario %s needs 1 replica and 1 relay", o.Scenario)
	require(o.Scenario != "seeding" || (o.ReplicaCount == 0 && o.RelayCount > 0), "scenario seeding needs a relay and starts its own replicas")
	require(o.Scenario != "reads" || o.ClientCount > 0, "scenario reads needs a client")
	if o.ManifestPath != "" {
		require(!controlsNodes && o.Kill == "" && len(o.Peers) == 0 && !o.PriorRebill,
			"with --cluster no node can be started or stopped: --peers, --kill, --prior-rebill and the scenarios drain, reads, cloning, seeding and router-* are not available")
	} else {
		require(len(o.ExternalTargets) == 0, "--target needs --cluster")
		require(controlsNodes || o.ReplicaCount+len(o.Peers)*o.PeerReplicaCount > 0, "nothing to measure: set --replicas or --peers")
	}
	return errors.Join(failures...)
}
