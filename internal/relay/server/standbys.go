package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"slipstream/internal/admin"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
)

// standbyMonitor keeps the relay's slot on the standbys, and the outcome for the status.
type standbyMonitor struct {
	mutex   sync.Mutex
	reports map[string]slot.HostReport
}

// run returns when ctx ends. It logs each standby that becomes ready for its promotion, or ceases to be.
func (m *standbyMonitor) run(ctx context.Context, config Config, slotName string) {
	hasFailed := func(report slot.HostReport) bool {
		return report.Err != nil && !errors.Is(report.Err, slot.ErrPending)
	}
	// The source has connected with the DSN, so it is valid.
	_ = slot.Synchronize(ctx, config.PrimaryDSN, slotName, func(report slot.HostReport) {
		switch previous, found := m.swapReport(report); {
		case report.IsPrimary:
		case hasFailed(report) && !hasFailed(previous):
			config.Logger.Warn("cannot keep a slot on a standby", "address", report.Address, "error", report.Err)
		case report.Err == nil && (!found || previous.Err != nil):
			config.Logger.Info("keeping a slot on a standby", "address", report.Address)
		}
	})
}

func (m *standbyMonitor) swapReport(report slot.HostReport) (previous slot.HostReport, found bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reports == nil {
		m.reports = map[string]slot.HostReport{}
	}
	previous, found = m.reports[report.Address]
	m.reports[report.Address] = report
	return previous, found
}

func (m *standbyMonitor) listStandbys(promotions *primary.PromotionMonitor) (standbys []admin.StandbyStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(m.reports)) {
		// A round of the slots' synchronization can be 30 s old.
		switch report, role := m.reports[address], promotions.GetRole(address); {
		case role.Err != nil:
			standbys = append(standbys, admin.StandbyStatus{Address: address, Reason: role.Err.Error()})
		case report.IsPrimary || role.IsPrimary:
		case report.Err == nil:
			standbys = append(standbys, admin.StandbyStatus{Address: address, Ready: true})
		default:
			standbys = append(standbys, admin.StandbyStatus{Address: address, Reason: report.Err.Error()})
		}
	}
	return standbys
}
