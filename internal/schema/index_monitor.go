package schema

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

// replicaIndexRetryDelay follows a failed build of a replica-only index.
const replicaIndexRetryDelay = 10 * time.Second

// IndexBacklog counts the indexes that ready tables lack and will get.
type IndexBacklog struct {
	// PendingCount includes RunningCount.
	PendingCount, RunningCount int
}

// IndexMonitor has the state of RunMaintenance's work on indexes. The zero value is ready, and it is safe for concurrent use.
type IndexMonitor struct {
	mutex    sync.Mutex
	backlog  IndexBacklog
	options  IndexOptions
	failures map[replicaIndexKey]indexFailure
}

// replicaIndexKey has an empty tableName for a failure that concerns all tables of the statement.
type replicaIndexKey struct{ marker, tableName string }

// indexFailure is the last failed build of a replica-only index on one table.
type indexFailure struct {
	reason   string
	failedAt time.Time
}

// GetBacklog returns the result of the latest search, less the builds that have ended since.
func (m *IndexMonitor) GetBacklog() IndexBacklog {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.backlog
}

func (m *IndexMonitor) setBacklog(backlog IndexBacklog) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.backlog = backlog
}

// GetOptions returns the options that are in effect.
func (m *IndexMonitor) GetOptions() IndexOptions {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.options
}

func (m *IndexMonitor) setOptions(options IndexOptions) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !reflect.DeepEqual(options, m.options) {
		m.options, m.failures = options, nil
	}
}

// ListFailures says which replica-only indexes cannot be built, and why.
func (m *IndexMonitor) ListFailures() (failures []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, failure := range m.failures {
		failures = append(failures, fmt.Sprintf("replica-only index %q: %s", strings.TrimPrefix(key.marker, replicaIndexMarker), failure.reason))
	}
	slices.Sort(failures)
	return slices.Compact(failures)
}

// setFailure takes an empty reason after a success. It reports whether the reason is a new one.
func (m *IndexMonitor) setFailure(key replicaIndexKey, reason string) (isNew bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if reason == "" {
		delete(m.failures, key)
		return false
	} else if m.failures == nil {
		m.failures = map[replicaIndexKey]indexFailure{}
	}
	isNew = m.failures[key].reason != reason
	m.failures[key] = indexFailure{reason, time.Now()}
	return isNew
}

func (m *IndexMonitor) deleteFailures(isObsolete func(replicaIndexKey) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.failures, func(key replicaIndexKey, _ indexFailure) bool { return isObsolete(key) })
}

func (m *IndexMonitor) hasRecentFailure(key replicaIndexKey) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.failures[key].failedAt) < replicaIndexRetryDelay
}
