package server

import (
	"fmt"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
)

// forwardingTime is how long a following relay passes a replica's report on. The replica repeats it.
const forwardingTime = 3 * relay.RetainInterval

// latestHistory is what a relay knows of timelines after that of its log.
//
// Its replies carry only what it has read from its own source, so that no report circulates after an operator has abandoned a timeline.
type latestHistory struct {
	// guard is set before the relay serves.
	guard *primary.TimelineGuard

	mutex sync.Mutex
	// lineage is the latest result of readLineage.
	lineage change.Lineage
	report  promotionReport
}

// promotionReport is a client's wire.Hello.Latest that is on a later timeline than the relay knows.
type promotionReport struct {
	history     change.History
	clientName  string
	isFromRelay bool
	time        time.Time
}

func (h *latestHistory) setLineage(lineage change.Lineage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lineage = change.Lineage{History: lineage.History, Forks: lineage.Forks}
}

func (h *latestHistory) getLineage() change.Lineage {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.lineage
}

// getKnownHistory includes the timelines that the guard has learned since readLineage.
func (h *latestHistory) getKnownHistory() change.History {
	return h.guard.GetLatest(h.getLineage().History)
}

func (h *latestHistory) noteHello(hello *wire.Hello) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lineage.CheckTimeline(hello.Latest) != nil && hello.Latest.CheckTimeline(h.report.history) == nil {
		h.report = promotionReport{hello.Latest, hello.Name, hello.IsRelay, time.Now()}
	}
}

// getReport returns zero once the relay has reached the reported timeline.
func (h *latestHistory) getReport() promotionReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lineage.CheckTimeline(h.report.history) == nil {
		h.report = promotionReport{}
	}
	return h.report
}

// getForwardedHistory returns wire.Hello.Latest for a following relay.
func (h *latestHistory) getForwardedHistory() change.History {
	known, report := h.getKnownHistory(), h.getReport()
	if !report.isFromRelay && time.Since(report.time) < forwardingTime && known.CheckTimeline(report.history) != nil {
		return report.history
	}
	return known
}

// checkReport returns an error that wraps change.ErrFormerPrimary if a client knows of a promotion that the relay cannot rule out.
// If every listed host answers, the client follows a promoted clone, and must not stop the fleet.
func (h *latestHistory) checkReport(promotions *primary.PromotionMonitor) error {
	report := h.getReport()
	if report.history == (change.History{}) {
		return nil
	}
	address, isRefuted := promotions.FindSilentHost(report.time)
	if isRefuted {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.report = promotionReport{}
	}
	if address == "" {
		return nil
	}
	return fmt.Errorf("%w: %s reports timeline %d, and %s does not answer this relay", change.ErrFormerPrimary, report.clientName, report.history.Timeline, address)
}

// getLatestLineage returns wire.Reply.Latest.
func (s *server) getLatestLineage() change.Lineage {
	lineage := s.latest.getLineage()
	if known := s.latest.getKnownHistory(); s.upstream == nil && known != lineage.History {
		return change.Lineage{History: known}
	}
	return lineage
}
