package setup

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
)

// inspectionTimeout bounds the delay of a relay's first start by an unreachable host.
const inspectionTimeout = primary.DefaultConnectTimeout

// listWALSendersSQL returns the physical replication connections other than those of relays and backup tools.
const listWALSendersSQL = `
SELECT r.application_name, coalesce(host(r.client_addr), 'a local socket'), coalesce(s.slot_name::text, '')
FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid) LEFT JOIN pg_replication_slots s ON s.active_pid = r.pid
WHERE a.datid IS NULL AND r.replay_lsn IS NOT NULL AND r.application_name <> '` + primary.ReplicationApplicationName + `' ORDER BY 1, 2`

const hasLogicalSlotSQL = "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, $1) AND database = current_database() AND NOT temporary)"

const readWALReceiverSQL = `
SELECT coalesce(host(inet_server_addr()), ''), coalesce(min(slot_name), ''), coalesce(min(conninfo), '') FROM pg_stat_wal_receiver`

// walSender is a standby as the primary sees it.
type walSender struct{ Name, IPAddress, SlotName string }

// listedHost is a host of the DSN as it describes itself.
type listedHost struct {
	primary.Host
	slot.ServerSlots
	ipAddress, slotName, receiverDSN string
	err                              error
}

// checkStandbys reports each standby whose promotion would or could make replicas seed again.
func checkStandbys(ctx context.Context, conn *pgx.Conn, report *Report) error {
	rows, _ := conn.Query(ctx, listWALSendersSQL)
	senders, err := pgx.CollectRows(rows, pgx.RowToStructByPos[walSender])
	if err != nil {
		return err
	}
	standbys, err := inspectStandbys(ctx, conn, conn.Config().ConnString())
	if err != nil {
		return err
	}
	var usesPgoutput bool
	if err := conn.QueryRow(ctx, hasLogicalSlotSQL, slot.Prefix).Scan(&usesPgoutput); err != nil {
		return err
	}
	for _, standby := range standbys {
		reportStandbySettings(standby, usesPgoutput, report)
	}
	for _, sender := range findUnlistedSenders(senders, standbys) {
		report.AddProblem(SeverityWarning, "If it can become the primary, list it in the DSN of every relay and replica, as in host=db1,db2.",
			"standby %q at %s is not a reachable host of the DSN, so relays keep no slot on it, and its promotion can make replicas seed again", sender.Name, sender.IPAddress)
	}
	return nil
}

// inspectStandbys returns the hosts of dsn other than the primary, to which conn is connected.
func inspectStandbys(ctx context.Context, conn *pgx.Conn, dsn string) ([]listedHost, error) {
	config, err := primary.ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	hosts := primary.SplitHosts(config)
	if len(hosts) == 1 {
		return nil, nil
	}
	var primaryState slot.ServerSlots
	if err := primaryState.Read(ctx, conn); err != nil {
		return nil, err
	}
	listed := make([]listedHost, len(hosts))
	var group sync.WaitGroup
	for index, h := range hosts {
		group.Go(func() {
			l, session := &listed[index], primary.NewHostSession(h)
			defer session.Close()
			l.Host = h
			l.err = session.Run(ctx, inspectionTimeout, func(ctx context.Context, conn *pgx.Conn) error {
				return cmp.Or(l.Read(ctx, conn), conn.QueryRow(ctx, readWALReceiverSQL).Scan(&l.ipAddress, &l.slotName, &l.receiverDSN))
			})
			if l.err == nil && l.SystemID != primaryState.SystemID {
				l.err = slot.ErrOtherSystem
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(listed, func(l listedHost) bool { return l.err == nil && !l.IsStandby }), nil
}

func reportStandbySettings(standby listedHost, usesPgoutput bool, report *Report) {
	warn := func(fix, problem string) {
		report.AddProblem(SeverityWarning, fix, "host %s of the DSN: %s", standby.Address, problem)
	}
	if standby.err != nil {
		warn("Make it a standby that accepts Slipstream's connections (hot_standby, pg_hba.conf), or remove it from the DSN.", "relays keep no slot on it: "+standby.err.Error())
		return
	}
	if !standby.HasLogicalLevel {
		warn("ALTER SYSTEM SET wal_level = logical; there, then restart it.", "its wal_level is not logical, so its promotion would stop replication")
	}
	if !standby.IsBounded {
		warn("Set max_slot_wal_keep_size there as on the primary.",
			"its max_slot_wal_keep_size is -1 (unlimited), so a relay keeps a slot on it only while it runs, and none with the pgoutput source")
	}
	if usesPgoutput && !standby.HasFeedback && standby.MajorVersion >= slot.LogicalStandbyMajorVersion {
		warn("ALTER SYSTEM SET hot_standby_feedback = on; SELECT pg_reload_conf(); there.",
			"its hot_standby_feedback is off, so a vacuum of the catalogs invalidates the slots that the pgoutput source keeps on it")
	}
}

// findUnlistedSenders returns the senders that serve none of standbys. Neither side knows an identifier of the other,
// so they are paired by slot and application name, and first also by address, which NAT can change.
func findUnlistedSenders(senders []walSender, standbys []listedHost) []walSender {
	for _, comparesAddress := range []bool{true, false} {
		for index, standby := range slices.Backward(standbys) {
			match := slices.IndexFunc(senders, func(sender walSender) bool {
				return sender.SlotName == standby.slotName && strings.Contains(standby.receiverDSN+" ", "application_name="+sender.Name+" ") &&
					(!comparesAddress || sender.IPAddress == standby.ipAddress)
			})
			if match >= 0 {
				senders, standbys = slices.Delete(senders, match, match+1), slices.Delete(standbys, index, index+1)
			}
		}
	}
	return senders
}
