package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
	"slipstream/internal/postgres"
)

const (
	standbySlotName = "chaos_standby"
	// maxLossDuration is the longest time for which a primary commits without its standby before a failover.
	maxLossDuration     = 2 * time.Second
	standbyReadyTimeout = 3 * time.Minute
	// formerPrimaryDuration is the shortest time for which only a former primary answers. It exceeds a relay's delay before it reconnects.
	formerPrimaryDuration = 3 * time.Second
	// firstStandbyDecodingVersion is the first major version with logical slots on standbys.
	firstStandbyDecodingVersion = 16
)

// standby is the primary's physical standby. The two servers exchange their roles at each promotion.
type standby struct {
	server *postgres.Server
	// socketDirectory has a link to the socket of the server that takes the workload's writes.
	socketDirectory *os.File
	// isReplacedOriginal is set if the server was the primary of the present timeline until a restore.
	isReplacedOriginal bool
}

func formatAddress(server *postgres.Server) string { return fmt.Sprintf("127.0.0.1:%d", server.Port()) }

// useServer calls use with a new connection to server.
func useServer(ctx context.Context, server *postgres.Server, use func(*pgx.Conn) error) error {
	client := session{dsn: server.DSN(cluster.Database)}
	defer client.close()
	conn, err := client.connect(ctx)
	if err != nil {
		return err
	}
	return use(conn)
}

func execute(ctx context.Context, server *postgres.Server, statements ...string) error {
	return useServer(ctx, server, func(conn *pgx.Conn) error {
		for _, statement := range statements {
			if _, err := conn.Exec(ctx, statement); err != nil {
				return fmt.Errorf("%s: %w", statement, err)
			}
		}
		return nil
	})
}

// addStandby starts the standby, and makes the workload reach the primary through a symbolic link.
func (d *deployment) addStandby(ctx context.Context) (err error) {
	config := postgres.Config{Installation: d.Installation, Directory: filepath.Join(d.Directory, "standby"), Settings: d.Primary.GetSettings()}
	delete(config.Settings, "port")
	if config.Port, err = d.AllocatePort(); err != nil {
		return err
	}
	server, err := postgres.Open(config)
	if err != nil {
		return err
	}
	d.standby = &standby{server: server}
	if d.standby.socketDirectory, err = os.Open(d.Directory); err != nil {
		return err
	}
	for _, link := range d.links {
		if link.GetTarget() == "" {
			link.SetTarget(formatAddress(server))
		}
	}
	d.recording.setPrimaryDSN(fmt.Sprintf("postgres:///%s?host=/proc/self/fd/%d&port=5432&user=postgres", cluster.Database, d.standby.socketDirectory.Fd()))
	return errors.Join(d.admitWriters(), d.startStandby(ctx, true))
}

func (d *deployment) listLinksTo(server *postgres.Server) []link {
	return slices.DeleteFunc(slices.Clone(d.links), func(link link) bool { return link.GetTarget() != formatAddress(server) })
}

func (d *deployment) admitWriters() error {
	return replaceSymlink(d.Primary.SocketPath(), filepath.Join(d.Directory, ".s.PGSQL.5432"))
}

// startStandby makes the stopped second server follow the primary, from a new base backup if needsBackup.
func (d *deployment) startStandby(ctx context.Context, needsBackup bool) error {
	server := d.standby.server
	dsn, err := url.Parse(d.PrimaryDSN + "&application_name=" + applicationName)
	if err != nil {
		return errors.New("the primary's DSN is not a URL")
	}
	dsn.Host = formatAddress(d.Primary)
	if err := execute(ctx, d.Primary, "SELECT pg_create_physical_replication_slot('"+standbySlotName+"', true)"); err != nil {
		return err
	}
	if needsBackup {
		if err := errors.Join(os.RemoveAll(server.DataDirectory()), server.InitializeStandby(ctx, dsn.String(), "", "--no-sync")); err != nil {
			return err
		}
	}
	settings := fmt.Sprintf("primary_conninfo = '%s'\nprimary_slot_name = %s\n", dsn, standbySlotName)
	for name, content := range map[string]string{"standby.signal": "", "postgresql.auto.conf": settings} {
		err = errors.Join(err, os.WriteFile(filepath.Join(server.DataDirectory(), name), []byte(content), 0o644))
	}
	if err := errors.Join(err, server.Start(ctx)); err != nil {
		return err
	}
	// Recovery holds a logical slot while it invalidates it.
	return retryUntilSuccess(ctx, func() error {
		return execute(ctx, server, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, 'chaos_')")
	})
}

// waitUntilStandbyIsReady waits until each relay that reads the primary has its slot on the standby, as an operator would.
// It then starts the fault. If a relay can have no such slot, the fault loses data.
func (i *injection) waitUntilStandbyIsReady() error {
	d := i.deployment
	ctx, cancel := context.WithTimeout(i.ctx, standbyReadyTimeout)
	defer cancel()
	isReady := func(standby admin.StandbyStatus) bool { return standby.Ready }
	err := retryUntilSuccess(ctx, func() error {
		for _, relay := range d.Relays[:d.options.RelayCount-d.options.FollowingRelayCount] {
			status, err := admin.GetStatus[admin.RelayStatus](ctx, relay.AdminURL())
			if status.Source == "pgoutput" && d.Installation.MajorVersion < firstStandbyDecodingVersion {
				i.fault.LosesData = true
			} else if !slices.ContainsFunc(status.Standbys, isReady) {
				return errors.Join(err, fmt.Errorf("%s has no ready standby: %+v", relay.Name, status.Standbys))
			}
		}
		return nil
	})
	if i.fault.Start = d.recording.now(); err != nil {
		i.fault.Kind = ""
	}
	return err
}

func switchOver(i *injection) error {
	if err := i.promoteAfterShutdown(); err != nil {
		return err
	}
	return i.restartStandby(false)
}

// promoteAfterShutdown follows the documented procedure. A fast shutdown sends all WAL to the standby and to the oracle's slot.
func (i *injection) promoteAfterShutdown() error {
	d := i.deployment
	if err := i.waitUntilStandbyIsReady(); err != nil {
		return err
	}
	err := execute(i.ctx, d.Primary, "CHECKPOINT")
	d.Primary.Stop()
	return errors.Join(err, i.replacePrimary(0, d.standby.server.Promote))
}

// returnFormerPrimary starts the old primary again after a switchover, as its machine's boot would.
// The new one then restarts, so that only the former primary answers. These are two faults.
func returnFormerPrimary(i *injection) error {
	d, restart := i.deployment, i.fault
	i.fault.Kind = "primary-switchover"
	if err := i.promoteAfterShutdown(); err != nil {
		return err
	}
	i.recordFault()
	if err := cmp.Or(d.waitUntilRecovered(i.ctx), d.standby.server.Start(i.ctx)); err != nil {
		return err
	}
	restart.Start = d.recording.now()
	i.fault = restart
	d.Primary.Stop()
	notify.Sleep(i.ctx, i.duration+formerPrimaryDuration)
	if err := d.Primary.Start(context.WithoutCancel(i.ctx)); err != nil {
		return err
	}
	i.recordFault()
	err := d.waitUntilRecovered(i.ctx)
	d.standby.server.Kill()
	return errors.Join(err, i.restartStandby(true))
}

// failOver lets the primary commit without its standby, half of the time, and then makes it vanish.
func failOver(i *injection) error {
	d := i.deployment
	if i.fault.LosesCommits = true; i.drawBool() {
		i.fault.Detail = "the standby lags"
		if err := i.commitWithoutStandby(min(i.duration, maxLossDuration)); err != nil {
			return err
		}
	}
	// For the nodes the primary ends here. It runs until the oracle has every commit that they or the standby can have.
	heal := cutLinks(d.listLinksTo(d.Primary))
	lostEnd, err := d.completeCommitOrder(i.ctx)
	d.Primary.Kill()
	heal()
	if err := errors.Join(err, i.replacePrimary(lostEnd, d.standby.server.Promote)); err != nil {
		return err
	}
	return i.restartStandby(true)
}

// restorePrimary replaces the primary with a copy of its disk that lacks the last commits, and keeps the timeline.
// The standby's directory serves as that copy. Nodes reach it only once it has reused the lost positions.
func restorePrimary(i *injection) error {
	d, restored := i.deployment, i.deployment.standby.server
	if d.standby.isReplacedOriginal { // Relays return to that host only on a new timeline, or when the operator edits their DSN.
		i.fault.Kind = "primary-failover"
		return failOver(i)
	}
	if err := d.checkpointStandbyOnTimeline(i.ctx); err != nil {
		i.fault.Kind = ""
		return err
	}
	if err := i.waitUntilStandbyIsReady(); err != nil {
		return err
	}
	i.fault.LosesCommits = true
	if err := i.commitWithoutStandby(min(i.duration/4, maxLossDuration)); err != nil {
		return err
	}
	heal := cutLinks(slices.Concat(d.listLinksTo(d.Primary), d.listLinksTo(restored)))
	lostEnd, err := d.completeCommitOrder(i.ctx)
	d.Primary.Kill()
	restored.Kill()
	err = errors.Join(err, os.Remove(filepath.Join(restored.DataDirectory(), "standby.signal")), i.replacePrimary(lostEnd, restored.Start))
	if err == nil {
		err = d.waitForCommitOrder(i.ctx, lostEnd)
	}
	if heal(); err != nil {
		return err
	}
	d.standby.isReplacedOriginal = true
	return i.restartStandby(true)
}

// checkpointStandbyOnTimeline makes the standby's directory a copy of the present timeline. Crash recovery stays on that of the
// latest restartpoint, which after a switchover is the former primary's.
func (d *deployment) checkpointStandbyOnTimeline(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, standbyReadyTimeout)
	defer cancel()
	readTimeline := func(server *postgres.Server, sql string) (timeline string, err error) {
		err = useServer(ctx, server, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, sql).Scan(&timeline) })
		return timeline, err
	}
	return retryUntilSuccess(ctx, func() error {
		expected, primaryErr := readTimeline(d.Primary, "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)")
		actual, standbyErr := readTimeline(d.standby.server, "SELECT upper(lpad(to_hex(timeline_id), 8, '0')) FROM pg_control_checkpoint()")
		if err := errors.Join(primaryErr, standbyErr); err != nil || actual == expected {
			return err
		}
		return errors.Join(fmt.Errorf("the standby's latest restartpoint is on timeline %s, not %s", actual, expected),
			execute(ctx, d.Primary, "CHECKPOINT"), execute(ctx, d.standby.server, "CHECKPOINT"))
	})
}

func (i *injection) commitWithoutStandby(duration time.Duration) error {
	err := execute(i.ctx, i.deployment.standby.server, "ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()")
	notify.Sleep(i.ctx, duration)
	return err
}

// cutLinks cuts links until heal is called, after which their connections do not resume.
func cutLinks(links []link) (heal func()) {
	for _, link := range links {
		link.Cut()
	}
	return func() {
		for _, link := range links {
			link.Heal(true)
		}
	}
}

// completeCommitOrder disconnects the standby, and waits until the oracle has passed the primary's present position, which it returns.
func (d *deployment) completeCommitOrder(ctx context.Context) (position checker.LSN, _ error) {
	ctx, cancel := context.WithTimeout(ctx, standbyReadyTimeout)
	defer cancel()
	err := errors.Join(
		execute(ctx, d.standby.server, "ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()",
			"DO 'BEGIN WHILE EXISTS (SELECT FROM pg_stat_wal_receiver) LOOP PERFORM pg_sleep(0.01); END LOOP; END'"),
		useServer(ctx, d.Primary, func(conn *pgx.Conn) (err error) {
			position, err = queryLSN(ctx, conn, primaryPositionSQL)
			return err
		}))
	return position, errors.Join(err, d.waitForCommitOrder(ctx, position))
}

func (d *deployment) waitForCommitOrder(ctx context.Context, position checker.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, standbyReadyTimeout)
	defer cancel()
	return retryUntilSuccess(ctx, func() error {
		if checker.LSN(d.recording.commitOrder.position.Load()) < position {
			return fmt.Errorf("slot %s has not reached %s", oracleSlotName, position)
		}
		return nil
	})
}

// replacePrimary replaces the stopped primary with the standby, which endRecovery makes writable.
// Writers reach the new primary only after it has the oracle's slot. lostEnd is 0 if the standby lacks nothing.
func (i *injection) replacePrimary(lostEnd checker.LSN, endRecovery func(context.Context) error) error {
	d := i.deployment
	ctx, cancel := context.WithTimeout(context.WithoutCancel(i.ctx), startTimeout)
	defer cancel()
	d.Primary, d.standby.server, d.standby.isReplacedOriginal = d.standby.server, d.Primary, false
	promotion := checker.Promotion{Start: i.fault.Start, LostEnd: lostEnd}
	err := errors.Join(
		endRecovery(ctx),
		execute(ctx, d.Primary, "SELECT "+createOracleSlotSQL),
		useServer(ctx, d.Primary, func(conn *pgx.Conn) (err error) {
			promotion.Fork, err = queryLSN(ctx, conn, "pg_last_wal_replay_lsn()")
			return err
		}))
	if err != nil {
		return err
	}
	promotion.End = d.recording.now()
	d.recording.commitOrder.beginTimeline(promotion)
	return d.admitWriters()
}

// restartStandby ends the fault, and makes the stopped former primary the standby.
func (i *injection) restartStandby(needsBackup bool) error {
	i.recordFault()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(i.ctx), startTimeout)
	defer cancel()
	return i.deployment.startStandby(ctx, needsBackup)
}

func (s *standby) close(logPath string) error {
	s.server.Kill()
	_ = os.Rename(s.server.LogPath(), logPath) // Absent if it never started.
	return errors.Join(s.server.Close(), s.socketDirectory.Close())
}
