package replica

import (
	"os"
	"path/filepath"
	"sync"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
)

// logChangeFile makes snapshot.Publisher.SuspendFrom durable. The file exists until the position that ends that suspension is durable.
type logChangeFile struct {
	mutex  sync.Mutex
	exists bool
}

func (n *node) getLogChangePath() string { return filepath.Join(n.directory, "log-change.json") }

// recordLogChange is relay.ClientConfig.OnLogChange.
func (n *node) recordLogChange(position change.Position) {
	n.logChange.mutex.Lock()
	defer n.logChange.mutex.Unlock()
	n.publisher.SuspendFrom(position)
	if n.logChange.exists {
		return
	}
	err := datadir.WriteJSON(n.getLogChangePath(), position)
	if n.logChange.exists = err == nil; err != nil {
		n.logger.Warn("cannot record the change to another relay's log", "error", err)
	}
}

// restoreLogChange precedes the first snapshot of a recovered store, and reports whether the file exists. A damaged file suspends from position 0.
func (n *node) restoreLogChange() bool {
	n.logChange.mutex.Lock()
	defer n.logChange.mutex.Unlock()
	_, err := os.Stat(n.getLogChangePath())
	if n.logChange.exists = err == nil; n.logChange.exists {
		n.publisher.SuspendFrom(datadir.ReadHint[change.Position](n.getLogChangePath()))
	}
	return n.logChange.exists
}

func (n *node) removeLogChange(durable change.Position) {
	n.logChange.mutex.Lock()
	defer n.logChange.mutex.Unlock()
	if n.logChange.exists && n.publisher.HasLogChangeEnded(durable) {
		_ = os.Remove(n.getLogChangePath()) // A file that remains only delays the first snapshot after a restart.
		n.logChange.exists = false
	}
}
