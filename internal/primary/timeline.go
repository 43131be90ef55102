package primary

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
)

const timelineFileName = "timeline.json"

// TimelineGuard holds the latest timeline of each database system that a DSN has led to. Every connection of this process with that
// DSN rejects a server on an earlier one: it is a former primary, which lacks the commits of its successor.
type TimelineGuard struct {
	mutex sync.Mutex
	state timelineState
	// hasConnected is set once this process has found the primary.
	hasConnected bool
	// path is empty unless OpenTimelineGuard has been called. isUnsaved is set while the file is outdated.
	path      string
	isUnsaved bool
	hostSuccession
}

// timelineState is the content of a guard's file.
type timelineState struct {
	// Timelines is keyed by system id.
	Timelines map[uint64]uint32 `json:"timelines"`
	// Sources has the addresses of the hosts and relays that have reported each of Timelines, and storedDataSource.
	Sources map[uint64][]string `json:"sources"`
	// Address is that of the last primary. It decides between two standbys whose promotions have chosen the same timeline.
	Address string `json:"address,omitempty"`
	// FollowedHost has replaced FormerHosts, which are on its timeline. Only a relay has them.
	FollowedHost followedHost   `json:"followed_host,omitzero"`
	FormerHosts  []followedHost `json:"former_hosts,omitempty"`
}

// storedDataSource stands in Sources for the node's own store or log.
const storedDataSource = "stored data"

// timelineGuards maps the comma-separated addresses of a DSN to a *TimelineGuard.
var timelineGuards sync.Map

func listAddresses(hosts []Host) (addresses []string) {
	for _, h := range hosts {
		addresses = append(addresses, h.Address)
	}
	return addresses
}

func getTimelineGuard(hosts []Host) *TimelineGuard {
	guard, _ := timelineGuards.LoadOrStore(strings.Join(listAddresses(hosts), ","), &TimelineGuard{})
	return guard.(*TimelineGuard)
}

// OpenTimelineGuard returns the guard of dsn, whose state it loads from and from now on saves in a node's data directory.
// It forgets a timeline that only servers outside dsn and relayAddresses have reported: those can belong to a promoted clone.
func OpenTimelineGuard(dsn, directory string, relayAddresses ...string) (*TimelineGuard, error) {
	config, err := ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	hosts := SplitHosts(config)
	g := getTimelineGuard(hosts)
	g.load(directory, slices.Concat(listAddresses(hosts), relayAddresses))
	return g, nil
}

// OpenUpstreamGuard is OpenTimelineGuard for a node that only connects to relays.
func OpenUpstreamGuard(directory string, relayAddresses []string) *TimelineGuard {
	g := &TimelineGuard{}
	g.load(directory, relayAddresses)
	return g
}

func (g *TimelineGuard) load(directory string, addresses []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.path = filepath.Join(directory, timelineFileName)
	g.state = datadir.ReadHint[timelineState](g.path)
	configured := slices.Concat(addresses, []string{storedDataSource})
	if !slices.Contains(configured, g.state.FollowedHost.Address) {
		g.state.FollowedHost, g.state.FormerHosts = followedHost{}, nil
	}
	for systemID, sources := range g.state.Sources {
		if !slices.ContainsFunc(sources, func(source string) bool { return slices.Contains(configured, source) }) {
			delete(g.state.Timelines, systemID)
			delete(g.state.Sources, systemID)
		}
	}
}

// GetLatest returns history with the latest known timeline of its system. g can be nil.
func (g *TimelineGuard) GetLatest(history change.History) change.History {
	if g == nil || history.SystemID == 0 {
		return history
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	history.Timeline = max(history.Timeline, g.state.Timelines[history.SystemID])
	return history
}

// AdmitHistory is AdmitSource for the history of the node's own store or log.
func (g *TimelineGuard) AdmitHistory(history change.History) error {
	return g.AdmitSource(storedDataSource, history)
}

// AdmitRelay is AdmitSource for a relay. One that has gone back, as after a start with a clone's DSN, no longer vouches for the later timeline.
func (g *TimelineGuard) AdmitRelay(address string, history change.History) error {
	g.mutex.Lock()
	if sources := g.state.Sources[history.SystemID]; history.Timeline < g.state.Timelines[history.SystemID] && slices.Contains(sources, address) {
		g.state.Sources[history.SystemID], g.isUnsaved = slices.DeleteFunc(sources, func(source string) bool { return source == address }), true
		if len(sources) == 1 {
			delete(g.state.Timelines, history.SystemID)
		}
	}
	g.mutex.Unlock()
	return g.AdmitSource(address, history)
}

// AdmitSource records that the host or relay at address is on the timeline of history, or returns an error that wraps change.ErrFormerPrimary.
func (g *TimelineGuard) AdmitSource(address string, history change.History) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	latest := g.state.Timelines[history.SystemID]
	if history.Timeline > latest {
		if g.state.Timelines == nil {
			g.state.Timelines = map[uint64]uint32{}
		}
		g.state.Timelines[history.SystemID], g.isUnsaved = history.Timeline, true
		delete(g.state.Sources, history.SystemID)
	}
	if sources := g.state.Sources[history.SystemID]; history.Timeline >= latest && !slices.Contains(sources, address) {
		if g.state.Sources == nil {
			g.state.Sources = map[uint64][]string{}
		}
		g.state.Sources[history.SystemID], g.isUnsaved = append(sources, address), true
	}
	g.saveState()
	return history.CheckTimeline(change.History{SystemID: history.SystemID, Timeline: latest})
}

// saveState requires the mutex. It ignores errors, because a full disk must not keep a node from connecting.
func (g *TimelineGuard) saveState() {
	if g.isUnsaved && g.path != "" {
		g.isUnsaved = datadir.WriteJSON(g.path, g.state) != nil
	}
}

func (g *TimelineGuard) getLastPrimary() (address string, hasConnected bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.state.Address, g.hasConnected
}

func (g *TimelineGuard) setLastPrimary(address string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.state.Address, g.hasConnected, g.isUnsaved = address, true, g.isUnsaved || address != g.state.Address
	g.saveState()
}

// timelineCheckKey is the key of a connection's custom data under which admitConnection leaves a func() error.
const timelineCheckKey = "slipstream.timeline_check"

// admitConnection is AdmitSource for the server of conn. A role that cannot read the timeline is left to Preflight.
func (g *TimelineGuard) admitConnection(ctx context.Context, conn *pgconn.PgConn, address string, isReplication bool) error {
	command := readTimelineSQL
	if isReplication {
		command = identifySystemCommand
	}
	history, err := queryTimeline(ctx, conn, command)
	if HasErrorCode(err, pgerrcode.InsufficientPrivilege) {
		return nil
	} else if err != nil {
		return err
	}
	candidate := followedHost{address, history.SystemID, history.Timeline}
	check := func() error {
		if err := g.AdmitSource(address, history); err != nil {
			return err
		}
		return g.admitHost(candidate)
	}
	conn.CustomData()[timelineCheckKey] = check
	if err = check(); err == nil && isReplication {
		g.setReplicatingHost(candidate)
	}
	return err
}

// isOnFormerPrimary reports whether a later timeline has become known since conn was opened.
func isOnFormerPrimary(conn *pgconn.PgConn) bool {
	check, found := conn.CustomData()[timelineCheckKey].(func() error)
	return found && check() != nil
}

const (
	identifySystemCommand = "IDENTIFY_SYSTEM"
	// readTimelineSQL returns timeline 0 on a standby. The timeline of pg_control_checkpoint lags after a promotion.
	readTimelineSQL = `SELECT system_identifier, CASE WHEN pg_is_in_recovery() THEN 0
		ELSE ('x'::text || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint END FROM pg_control_system()`
)

// queryTimeline runs a command whose first columns are the system id and the timeline. The result has no database.
func queryTimeline(ctx context.Context, conn *pgconn.PgConn, command string) (change.History, error) {
	row, err := queryRow(ctx, conn, command, 2)
	if err != nil {
		return change.History{}, err
	}
	systemID, systemErr := strconv.ParseUint(string(row[0]), 10, 64)
	if signed, err := strconv.ParseInt(string(row[0]), 10, 64); err == nil { // SQL has no unsigned type.
		systemID, systemErr = uint64(signed), nil
	}
	timeline, timelineErr := strconv.ParseUint(string(row[1]), 10, 32)
	if err := errors.Join(systemErr, timelineErr); err != nil {
		return change.History{}, fmt.Errorf("parse the server's system id and timeline: %w", err)
	}
	return change.History{SystemID: systemID, Timeline: uint32(timeline)}, nil
}
