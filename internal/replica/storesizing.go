package replica

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"slipstream/internal/datadir"
	"slipstream/internal/postgres"
	"slipstream/internal/storefiles"
)

// These sizes have a cost at each start, or at each DROP and TRUNCATE, so only a store that needs them gets them
// (journal/decisions/store/terabytes.md).
const (
	ordinaryBufferBytes, maxBufferBytes       = 4 << 30, 32 << 30
	ordinaryWALBufferBytes, maxWALBufferBytes = 256 << 20, 1 << 30
	ordinaryVacuumBytes, maxVacuumBytes       = 512 << 20, 8 << 30

	// A disk is slow if it does not write probeBytes within probeTime, which outlasts a cloud volume's burst.
	probeBytes, probeTime = 512 << 20, 2 * time.Second
)

// chooseWALBufferBytes is for a fast disk. A checkpoint, and the first scan after a mass update, cause a burst of page images. Apply stalls if that fills the buffers.
func chooseWALBufferBytes(memoryBytes int64) int64 {
	return min(max(memoryBytes/32, 64<<20), ordinaryWALBufferBytes)
}

// diskHint is the content of disk.json.
type diskHint struct {
	IsSlow *bool `json:"is_slow"`
}

// storeResources are the inputs of deriveSettings. The functions are called only if their results matter.
type storeResources struct {
	memoryBytes     int64
	measureStore    func() int64
	isDiskSlow      func() bool
	overriddenNames map[string]bool
}

// deriveSettings returns the parameters that exceed those of buildStoreSettings.
func (r storeResources) deriveSettings() map[string]string {
	settings := map[string]string{}
	raiseSize := func(name string, size, ordinarySize int64) {
		if size > ordinarySize && !r.overriddenNames[name] {
			settings[name] = fmt.Sprintf("%dMB", size>>20)
		}
	}
	// They take the page images that follow the start of a checkpoint, until the disk has caught up.
	if size := min(r.memoryBytes/16, maxWALBufferBytes); size > chooseWALBufferBytes(r.memoryBytes) && !r.overriddenNames["wal_buffers"] && r.isDiskSlow() {
		raiseSize("wal_buffers", size, 0)
	}
	if r.memoryBytes/4 > ordinaryBufferBytes && !r.overriddenNames["shared_buffers"] {
		storeBytes := r.measureStore()
		raiseSize("shared_buffers", min(r.memoryBytes/4, storeBytes/2, maxBufferBytes), ordinaryBufferBytes)
		// A vacuum reads all indexes of its table whenever this memory is full of dead rows.
		if !r.overriddenNames["maintenance_work_mem"] {
			raiseSize("autovacuum_work_mem", min(r.memoryBytes/32, storeBytes/128, maxVacuumBytes), ordinaryVacuumBytes)
		}
	}
	return settings
}

// sizeStore adapts the next start of a store on disk to its present size, and to the disk.
func (n *node) sizeStore() {
	if n.config.Medium.Kind == storefiles.Memory {
		return
	}
	resources := storeResources{
		memoryBytes: postgres.GetMemoryBytes(), isDiskSlow: n.claimSlowDisk, overriddenNames: map[string]bool{},
		measureStore: func() int64 { return datadir.MeasureSize(filepath.Join(n.server.DataDirectory(), "base")) },
	}
	for name := range n.config.StoreSettings {
		resources.overriddenNames[strings.ToLower(name)] = true
	}
	n.server.SetSizeSettings(resources.deriveSettings())
}

// slowDiskClaim lets one replica of a disk measure it, and take the buffers of a slow one. Replicas that share a disk
// slow down each other's measurements, and each would take a sixteenth of the same memory.
type slowDiskClaim struct {
	// name is the same for all replicas of a disk.
	name string
	// once keeps a measurement out of the restart after a crash or a hang.
	once sync.Once
	// lock is set while the store has those buffers.
	lock io.Closer
}

func (c *slowDiskClaim) release() {
	if c.lock != nil {
		_ = c.lock.Close() // It has nothing to flush.
		c.lock = nil
	}
}

// claimSlowDisk reports whether the disk is slow, and no other replica has claimed it.
func (n *node) claimSlowDisk() bool {
	claim := &n.slowDisk
	claim.once.Do(func() {
		hint := datadir.ReadHint[diskHint](n.getDiskHintPath())
		if hint.IsSlow != nil && !*hint.IsSlow {
			return
		}
		var err error
		if claim.lock, err = datadir.LockName(claim.name); err != nil {
			n.logger.Info("another replica uses this disk, so the store keeps the WAL buffers of a fast one", "error", err)
		} else if hint.IsSlow == nil && !n.isDiskSlow() {
			claim.release()
		}
	})
	return claim.lock != nil
}

func (n *node) getDiskHintPath() string { return filepath.Join(n.directory, "disk.json") }

// isDiskSlow measures the disk, and saves the result.
func (n *node) isDiskSlow() bool {
	if datadir.MeasureFreeSpace(n.serverConfig.Directory) < 4*probeBytes {
		return false
	}
	writtenBytes, err := datadir.ProbeWrites(n.serverConfig.Directory, probeBytes, probeTime)
	if err != nil {
		n.logger.Warn("could not measure the speed of the disk", "error", err)
		return false
	}
	n.logger.Info("measured the speed of the disk", "written_bytes", writtenBytes, "time_limit", probeTime)
	datadir.WriteHint(n.getDiskHintPath(), diskHint{new(writtenBytes < probeBytes)})
	return writtenBytes < probeBytes
}
