package replica

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/relay"
	"slipstream/internal/store"
)

// seedState is the content of seeded.json, which exists only while the store holds a complete seed.
type seedState struct {
	Database     datadir.RawString `json:"database"`
	BinDirectory string            `json:"postgres_bin_directory"`
	// DescriptionEnd is that of seed.Result. No earlier position is published.
	DescriptionEnd change.Position `json:"description_end,omitzero"`
}

func (n *node) getSeedStatePath() string { return filepath.Join(n.directory, "seeded.json") }

func (n *node) readSeedState() (state seedState, err error) {
	content, err := os.ReadFile(n.getSeedStatePath())
	if err == nil {
		err = json.Unmarshal(content, &state)
	}
	return state, err
}

func (n *node) getSizeRecordPath() string { return filepath.Join(n.directory, "sizes.json") }

// discardSeed makes sure that no later start takes the store for seeded.
func (n *node) discardSeed() error {
	if err := n.removeStateFiles(n.getSeedStatePath()); err != nil {
		return err
	}
	// These files can be the only evidence that the store is wrong.
	return n.removeStateFiles(n.getDurableMarkPath(), n.getSizeRecordPath(), n.getLastHeartbeatPath(), filepath.Join(n.directory, lineageFileName))
}

// removeStateFiles durably deletes files of the data directory.
func (n *node) removeStateFiles(paths ...string) error {
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return datadir.SyncDirectory(n.directory)
}

// The durable mark is a position that was on disk when the mark was written: 8 bytes, big-endian,
// and their complement. PostgreSQL takes a damaged WAL record for the end of the WAL, and would
// open with pages that are ahead of it; a position below the mark reveals that. The mark is synced
// before its position is reported, so the next process can report it until its own first flush.

func (n *node) getDurableMarkPath() string { return filepath.Join(n.directory, "durable") }

func writeDurableMark(file *os.File, position change.Position) error {
	_, err := file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(position)), ^uint64(position)), 0)
	return cmp.Or(err, unix.Fdatasync(int(file.Fd())))
}

// readDurableMark returns zero for a missing or torn mark, which proves nothing.
func (n *node) readDurableMark() change.Position {
	content, _ := os.ReadFile(n.getDurableMarkPath())
	if len(content) != 16 || binary.BigEndian.Uint64(content) != ^binary.BigEndian.Uint64(content[8:]) {
		return 0
	}
	return change.Position(binary.BigEndian.Uint64(content))
}

// restoreDurablePosition precedes the first status. A store that turns out to lack the position is seeded, which resets it.
func (n *node) restoreDurablePosition() {
	if _, err := n.readSeedState(); err == nil {
		n.durablePosition.Store(uint64(n.readDurableMark()))
	}
}

func (n *node) checkDurableMark(recovered change.Position) error {
	if mark := n.readDurableMark(); recovered < mark {
		return fmt.Errorf("%w: it recovered to %s, but %s was on disk", store.ErrDamaged, recovered, mark)
	}
	return nil
}

func (n *node) getLastHeartbeatPath() string {
	return filepath.Join(n.directory, relay.LastHeartbeatFileName)
}
