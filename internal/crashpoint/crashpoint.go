// Package crashpoint lets a fault test kill a node at a named step.
//
// With SLIPSTREAM_CRASH_POINT=name or name:count, the process sends itself SIGKILL when it
// passes that point for the count-th time.
package crashpoint

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
)

// Point names a step.
type Point string

// The steps of a commit, and the middle of a write to a chunk file.
const (
	BeforePrepare       Point = "before-prepare"
	AfterPrepare        Point = "after-prepare"
	AfterDecision       Point = "after-decision"
	AfterCommitPrepared Point = "after-commit-prepared"
	BeforePendingCommit Point = "before-pending-commit"
	AfterShadowCreation Point = "after-shadow-creation"
	AfterTableAction    Point = "after-table-action"
	BeforeShadowDrop    Point = "before-shadow-drop"
	BeforeTableReady    Point = "before-table-ready"
	AfterEarlyInserts   Point = "after-early-inserts"
	AfterSlice          Point = "after-slice"
	BeforePublish       Point = "before-publish"
	MidSpill            Point = "mid-spill"
)

// The steps of a catch-up: it has a record and has applied nothing, or it has committed a part of its backlog.
const (
	BeforeCatchUp     Point = "before-catch-up"
	AfterBacklogPiece Point = "after-backlog-piece"
)

// The steps of the deferred queue.
const (
	AfterDeferredSave    Point = "after-deferred-save"
	BeforeDeferredCommit Point = "before-deferred-commit"
	AfterDeferredCommit  Point = "after-deferred-commit"
)

// The steps of saving an open transaction: its workers have prepared a prefix, and the manifest lists that.
const (
	BeforeManifest Point = "before-manifest"
	AfterManifest  Point = "after-manifest"
)

// The steps of a store in memory: writing its base image, restoring that, and replacing its data directory.
const (
	MidImage          Point = "mid-image"
	BeforeImageCommit Point = "before-image-commit"
	AfterImageCommit  Point = "after-image-commit"
	AfterRestore      Point = "after-restore"
	MidMove           Point = "mid-move"
)

// The steps of a clone. MidCloneSource is the peer's, and the others are the new replica's.
const (
	MidClone           Point = "mid-clone"
	MidCloneSource     Point = "mid-clone-source"
	AfterCloneProgress Point = "after-clone-progress"
	BeforeCloneWAL     Point = "before-clone-wal"
	BeforeCloneMove    Point = "before-clone-move"
	AfterCloneMove     Point = "after-clone-move"
	AfterCloneRecovery Point = "after-clone-recovery"
)

// The steps of a seed and of a table copy.
const (
	AfterRange        Point = "after-range"
	BeforeCopyRecord  Point = "before-copy-record"
	AfterCopyRecord   Point = "after-copy-record"
	MidRepair         Point = "mid-repair"
	MidMerge          Point = "mid-merge"
	AfterIndexBuild   Point = "after-index-build"
	BeforeSeedInstall Point = "before-seed-install"
	AfterSeedInstall  Point = "after-seed-install"
	AfterSeedSave     Point = "after-seed-save"
	BeforeJoin        Point = "before-join"
)

var (
	armedPoint      Point
	remainingPasses atomic.Int64
)

func init() {
	name, countText, _ := strings.Cut(os.Getenv("SLIPSTREAM_CRASH_POINT"), ":")
	count, _ := strconv.ParseInt(countText, 10, 64)
	armedPoint = Point(name)
	remainingPasses.Store(max(count, 1))
}

// Pass kills the process if the point is armed and its count is reached.
func Pass(point Point) {
	if point == armedPoint && remainingPasses.Add(-1) == 0 {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}
