package clone

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/datadir"
	"slipstream/internal/storefiles/image"
)

const (
	// savePeriod bounds the work that a crash loses.
	savePeriod = 2 * time.Second
	// maxFinalWALBytes takes a few seconds to replay. A round with more is followed by another, as long as each halves the missing bytes.
	maxFinalWALBytes = 512 << 20
	// maxStagnantRounds is the number of rounds that have not reduced the missing bytes by a fifth, after which a source is given up.
	maxStagnantRounds = 6
	// plannedBlockCount bounds the memory of a plan.
	plannedBlockCount = 64
)

// transfer is the receiver's side of a session.
type transfer struct {
	*Receiver
	control       *link
	peer, cloneID string
	source        Profile
	files         *fileTree
	// saveTime is the end of progress.Duration.
	saveTime time.Time

	fetchedMutex sync.Mutex
	// fetched has the extents that have been written since the progress was saved.
	fetched []image.Extent
	// zeroPages receives those of an extent before fetched does.
	zeroPages zeroPageList
}

// run returns nil when progress.Result is set.
func (t *transfer) run(ctx context.Context) error {
	defer func() { t.files.close() }()
	for leastBytes, stagnantCount, roundNumber := int64(math.MaxInt64), 0, 1; stagnantCount < maxStagnantRounds; roundNumber++ {
		fetchedBytes, err := t.runRound(ctx, roundNumber)
		if err != nil {
			return err
		}
		if err := t.saveFetched(); err != nil {
			return err
		}
		maxWALBytes := t.config.maxFinalWALBytes
		if fetchedBytes >= leastBytes/2 {
			maxWALBytes = math.MaxInt64
		}
		if fetchedBytes >= leastBytes-leastBytes/5 {
			stagnantCount++
		}
		leastBytes = min(leastBytes, fetchedBytes)
		var minimum change.Position
		if err := t.runWithKeepAlive(ctx, func(ctx context.Context) (err error) { minimum, err = t.config.HoldLog(ctx); return err }); err != nil {
			return err
		}
		finished, err := t.control.call(request{Operation: finishRound, Position: minimum, MaxWALBytes: maxWALBytes})
		if err != nil {
			return err
		} else if finished.Listing != nil {
			return t.fetchWAL(ctx, finished.Listing)
		}
	}
	return newRefusal(refusedForGood, "its pages change faster than they are copied")
}

// runRound returns the size of the files and pages that were missing.
func (t *transfer) runRound(ctx context.Context, roundNumber int) (missingBytes int64, _ error) {
	started, err := t.control.call(request{Operation: startRound})
	if err != nil {
		return 0, err
	}
	if err := started.Listing.validate(); err != nil {
		return 0, err
	}
	files := started.Listing.Files
	t.progress.startRound(files)
	if t.progress.Cursor == (cursor{}) {
		t.progress.Cursor = cursor{Start: started.Position, End: started.Position}
	} else if err := t.followChanges(started.Position); err != nil {
		return 0, err
	}
	t.progress.startRound(files)
	// The plan needs the pages of this moment. Later changes are left to the WAL or to the next round.
	present := make([]pageSet, len(files))
	for index, file := range files {
		present[index] = slices.Clone(t.progress.Pages[file.Path])
		for part := range listMissing(file, present[index]) {
			missingBytes += int64(part.Size)
		}
	}
	totalBytes := int64(image.SumSizes(files))
	if err := t.prepareFiles(ctx, started.Listing, totalBytes); err != nil {
		return 0, err
	}
	t.updateStatus(func() {
		t.status.Phase, t.status.TotalBytes, t.status.CopiedBytes = "cloning files", totalBytes, totalBytes-missingBytes
		if t.roundStartTime, t.roundStartBytes = time.Now(), t.status.CopiedBytes; roundNumber > 1 {
			t.status.Phase = fmt.Sprintf("cloning changed pages, round %d", roundNumber)
		}
	})
	return missingBytes, t.fetchFiles(ctx, files, present)
}

func (t *transfer) prepareFiles(ctx context.Context, listed *listing, totalBytes int64) error {
	if t.files == nil {
		if err := t.runWithKeepAlive(ctx, func(ctx context.Context) error { return t.openFiles(ctx, totalBytes) }); err != nil {
			return err
		}
	}
	// The saved progress must not list a page that prepare deletes.
	if err := t.saveProgress(); err != nil {
		return err
	}
	isResumed := len(t.progress.Pages) > 0
	return t.runWithKeepAlive(ctx, func(context.Context) error { return t.files.prepare(listed, isResumed) })
}

func (t *transfer) openFiles(ctx context.Context, totalBytes int64) (err error) {
	if err := t.config.AdmitSource(ctx, t.source, totalBytes); err != nil {
		return newRefusal(refusedForGood, "%v", err)
	}
	if err := os.MkdirAll(t.config.Directory, 0o700); err != nil {
		return err
	}
	if !t.hasTakenOldFiles {
		if err := t.config.TakeOldFiles(t.GetFilesPath()); err != nil {
			return err
		}
		t.hasTakenOldFiles = true
	}
	if t.files, err = openFileTree(t.GetFilesPath()); err != nil {
		return err
	}
	if room := datadir.MeasureFreeSpace(t.config.Directory) + datadir.MeasureSize(t.GetFilesPath()); room < totalBytes {
		return newRefusal(refusedForGood, "its files have %s, but the disk has room for %s", humanize.IBytes(uint64(totalBytes)), humanize.IBytes(uint64(room)))
	}
	return nil
}

// runWithKeepAlive calls run, which must not use the control link or the progress, and keeps the session alive meanwhile.
func (t *transfer) runWithKeepAlive(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(t.config.savePeriod):
			if err := t.saveFetched(); err != nil {
				cancel()
				return cmp.Or(err, <-result)
			}
		}
	}
}

// followChanges advances the cursor to end or, if that is zero, to the source's present flush position.
func (t *transfer) followChanges(end change.Position) error {
	for hasMore := true; hasMore; {
		answer, err := t.control.call(request{Operation: listChanges, Cursor: t.progress.Cursor, KeptFrom: t.savedCursor.Start, Position: end})
		if err != nil {
			return err
		}
		t.progress.applyChanges(answer.Changes)
		end, hasMore = answer.Position, answer.Changes.HasMore
	}
	return nil
}

// saveFetched follows the source's changes, and makes the blocks that have been fetched so far durable progress.
func (t *transfer) saveFetched() error {
	fetched := t.takeFetched()
	t.progress.addZeroPages(t.zeroPages.take())
	if err := t.followChanges(0); err != nil {
		return err
	}
	if len(fetched) > 0 {
		if err := t.files.syncFiles(fetched); err != nil {
			return err
		}
	}
	for _, part := range fetched {
		t.progress.addFetched(part)
	}
	now := time.Now()
	t.progress.Duration, t.saveTime = t.progress.Duration+now.Sub(t.saveTime), now
	if _, err := os.Stat(t.config.Directory); err != nil {
		return nil // The source has not been admitted yet.
	}
	defer crashpoint.Pass(crashpoint.AfterCloneProgress)
	return t.saveProgress()
}

func (t *transfer) takeFetched() (fetched []image.Extent) {
	t.fetchedMutex.Lock()
	defer t.fetchedMutex.Unlock()
	fetched, t.fetched = t.fetched, nil
	return fetched
}

// fetchFiles fetches the parts of files that are not in the corresponding element of present.
func (t *transfer) fetchFiles(ctx context.Context, files []image.Extent, present []pageSet) error {
	return t.runWithKeepAlive(ctx, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		blocks := make(chan []image.Extent)
		(&streamGroup{transfer: t, group: group, blocks: blocks, roundTrip: t.control.roundTrip}).start(ctx)
		planner := image.Planner{BlockBytes: blockBytes}
		sendBlocks := func() {
			for _, extents := range planner.TakeBlocks() {
				select {
				case blocks <- extents:
				case <-ctx.Done():
				}
			}
		}
		for index := 0; index < len(files) && ctx.Err() == nil; index++ {
			for part := range listMissing(files[index], present[index]) {
				if planner.AddRange(part.Path, part.Offset, int64(part.Size)); planner.CountBlocks() >= plannedBlockCount {
					sendBlocks()
				}
			}
		}
		sendBlocks()
		close(blocks)
		isComplete := ctx.Err() == nil
		if err := group.Wait(); err != nil || isComplete {
			return err
		}
		return context.Cause(ctx)
	})
}

// fetchWAL completes the last round.
func (t *transfer) fetchWAL(ctx context.Context, listed *listing) error {
	if err := listed.validate(); err != nil {
		return err
	}
	crashpoint.Pass(crashpoint.BeforeCloneWAL)
	t.updateStatus(func() {
		t.status.Phase, t.status.TotalBytes = "cloning the WAL", t.status.TotalBytes+int64(image.SumSizes(listed.Files))
	})
	if err := t.files.addFiles(listed); err != nil {
		return err
	}
	if err := t.fetchFiles(ctx, listed.Files, make([]pageSet, len(listed.Files))); err != nil {
		return err
	}
	if err := t.runWithKeepAlive(ctx, func(context.Context) error { return t.files.syncAll() }); err != nil {
		return err
	}
	confirmed, err := t.control.call(request{Operation: confirm})
	if err != nil {
		return err
	}
	if t.progress.FileSizes, err = measureTrackedFiles(t.GetFilesPath()); err != nil {
		return err
	}
	t.progress.Result, t.progress.Pages = &confirmed.Profile, map[string]pageSet{}
	return t.saveProgress()
}
