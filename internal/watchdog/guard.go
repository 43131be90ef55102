package watchdog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

const (
	// scanPeriods is the least time between the starts of two scans of the processes. A suspension
	// is reported only after the same time, so that a watchdog whose work waits for it acts first.
	scanPeriods = 8
	// scanBatchSize bounds the processes that one period reads, and so the cost with hundreds of readers.
	scanBatchSize = 24
)

// GuardProcesses calls run, during which no process of the store may stay suspended. run may wait for any time.
// If one hangs, it cancels run and calls killStore, which also ends waits that have another context. It replaces config.Subject.
func GuardProcesses(ctx context.Context, config Config, killStore func(), run func(context.Context) error) error {
	config.Subject = &processScan{inspector: config.Inspector, suspects: map[ProcessID]int{}}
	return guard(ctx, config.runWatchdog, killStore, run)
}

// GuardStep calls run, which waits for nothing but the store. So it has stalled if neither it nor any process of the store works.
// It replaces config.Subject.
func GuardStep(ctx context.Context, config Config, description string, run func(context.Context) error) error {
	subject := step{config.Inspector, NewTaskID(), description}
	config.Subject = subject
	return guard(ctx, config.runWatchdog, func() {}, func(ctx context.Context) error { return subject.task.Run(ctx, run) })
}

func (c Config) runWatchdog(ctx context.Context) error { return Run(ctx, c) }

// guard cancels run and calls onStall if watch detects a stall, and then returns the error of watch.
func guard(ctx context.Context, watch func(context.Context) error, onStall func(), run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	result := make(chan error, 1)
	go func() {
		err := watch(ctx)
		if cancel(err); errors.Is(err, ErrStalled) {
			onStall()
		}
		result <- err
	}()
	err := run(ctx)
	cancel(nil)
	if stallErr := <-result; errors.Is(stallErr, ErrStalled) {
		return stallErr
	}
	return err
}

type step struct {
	inspector   Inspector
	task        TaskID
	description string
}

func (s step) ObserveWaits() Observation {
	return Observation{Waits: []Wait{{Task: s.task, Description: s.description, Sessions: s.inspector.ListProcesses()}}}
}

func (s step) DescribeWaits() []string { return []string{"supervisor -> store: " + s.description} }

// processScan finds suspended processes that no known wait depends on. Each has some waiter
// sooner or later, and until then it holds back vacuum or checkpoints.
type processScan struct {
	inspector   Inspector
	periodCount int
	unread      []ProcessID
	// suspects has the periods for which each process has been suspended.
	suspects map[ProcessID]int
}

func (s *processScan) ObserveWaits() (observation Observation) {
	if s.periodCount++; len(s.unread) == 0 && s.periodCount >= scanPeriods {
		s.unread, s.periodCount = s.inspector.ListProcesses(), 0
	}
	batch := s.unread[:min(len(s.unread), scanBatchSize)]
	s.unread = s.unread[len(batch):]
	previous := s.suspects
	s.suspects = map[ProcessID]int{}
	for _, id := range append(slices.Collect(maps.Keys(previous)), batch...) {
		if suspension, _ := s.inspector.ReadSuspension(id); suspension.Cause != "" {
			s.suspects[id] = previous[id] + 1
		}
	}
	for id, periods := range s.suspects {
		if periods > scanPeriods {
			observation.RequiredSessions = append(observation.RequiredSessions, id)
		}
	}
	return observation
}

func (s *processScan) DescribeWaits() []string {
	return []string{fmt.Sprintf("supervisor -> store processes %v: suspended", slices.Sorted(maps.Keys(s.suspects)))}
}
