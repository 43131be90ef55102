package clone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/notify"
	"slipstream/internal/storefiles/backup"
)

const (
	progressFileName = "progress"
	peerRetryDelay   = 250 * time.Millisecond
	// minSourceWait is the least time for which a receiver waits for a source that has failed. It is longer if the transfer has taken longer.
	minSourceWait = 10 * time.Second
	// maxFailureCount is the number of a source's failures, without progress between them, after which it is given up.
	maxFailureCount = 8
	// maxListedReasons bounds the length of the error that wraps ErrUnavailable.
	maxListedReasons = 3
)

// ErrUnavailable means that a logical seed has to replace the clone.
var ErrUnavailable = errors.New("no peer's files can be cloned")

// ErrNoPeer is wrapped beside ErrUnavailable if the relays have named no peer.
var ErrNoPeer = errors.New("no other replica is running")

// Config describes a Receiver.
type Config struct {
	// Directory has the progress and the files.
	Directory string
	Profile   Profile
	GetToken  func() string
	// ListPeers returns the addresses of the peers' gateways.
	ListPeers func(context.Context) []string
	// AdmitSource returns why the files of a source whose profile is compatible are of no use. totalBytes is their size.
	AdmitSource func(ctx context.Context, source Profile, totalBytes int64) error
	// TakeOldFiles is called before the first write. It may move an earlier data directory to destination.
	TakeOldFiles func(destination string) error
	// HoldLog waits until a relay follows the primary. It returns the position that the clone has to reach, from which the relays keep their logs.
	HoldLog func(context.Context) (change.Position, error)
	Logger  *slog.Logger

	// These replace the constants of the same names in tests.
	savePeriod       time.Duration
	maxFinalWALBytes int64
}

// Receiver fetches a clone. Only GetStatus may be called concurrently.
type Receiver struct {
	config   Config
	progress *progress
	// savedCursor is that of the progress on disk.
	savedCursor cursor
	// failures has the latest reason why each peer has not supplied the clone.
	failures map[string]*refusal
	// failureCount counts the failed transfers since the one that left leastMissingBytes. The latest ended at interruptionTime.
	failureCount      int
	leastMissingBytes int64
	interruptionTime  time.Time
	hasTakenOldFiles  bool

	mutex  sync.Mutex
	status admin.SeedProgress
	// The rate of a round is that since roundStartTime, when roundStartBytes were present.
	roundStartTime  time.Time
	roundStartBytes int64
	// receivedBytes counts what has crossed the network.
	receivedBytes int64
}

// NewReceiver continues the clone in config.Directory, if there is one.
func NewReceiver(config Config) *Receiver {
	config.savePeriod, config.maxFinalWALBytes = cmp.Or(config.savePeriod, savePeriod), cmp.Or(config.maxFinalWALBytes, maxFinalWALBytes)
	r := &Receiver{config: config, progress: newProgress(), failures: map[string]*refusal{}, interruptionTime: time.Now(),
		leastMissingBytes: math.MaxInt64}
	r.status.Phase = "looking for a peer"
	if file, err := os.Open(filepath.Join(config.Directory, progressFileName)); err == nil {
		defer file.Close()
		r.progress = decodeProgress(file)
	}
	// A file that somebody has removed or truncated would otherwise be extended with zeros.
	maps.DeleteFunc(r.progress.Pages, func(path string, pages pageSet) bool {
		info, err := os.Stat(filepath.Join(r.GetFilesPath(), path))
		return err != nil || int64(pages.getEnd())*backup.PageBytes > info.Size()
	})
	return r
}

// GetFilesPath returns the data directory that Fetch creates.
func (r *Receiver) GetFilesPath() string { return filepath.Join(r.config.Directory, "files") }

// GetPeer returns the address of the latest source.
func (r *Receiver) GetPeer() string { return r.progress.Peer }

// GetStatus returns the progress of the present round.
func (r *Receiver) GetStatus() admin.SeedProgress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.status
	if copied := status.CopiedBytes - r.roundStartBytes; copied > 0 {
		status.RemainingSeconds = new(time.Since(r.roundStartTime).Seconds() * float64(status.TotalBytes-status.CopiedBytes) / float64(copied))
	}
	return status
}

// GetReceivedBytes returns the size of the blocks that this Receiver did not have yet.
func (r *Receiver) GetReceivedBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.receivedBytes
}

// SetPhase changes the result of GetStatus.
func (r *Receiver) SetPhase(phase string) { r.updateStatus(func() { r.status.Phase = phase }) }

func (r *Receiver) updateStatus(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
}

func (r *Receiver) saveProgress() error {
	encoded, err := r.progress.encode()
	if err == nil {
		err = datadir.WriteFile(filepath.Join(r.config.Directory, progressFileName), encoded)
	}
	if err == nil {
		r.savedCursor = r.progress.Cursor
	}
	return err
}

// Discard durably deletes the progress, and the files unless they have been moved.
func (r *Receiver) Discard() error {
	r.progress, r.hasTakenOldFiles = newProgress(), false
	return datadir.RemoveWithMarker(r.config.Directory, progressFileName)
}

// Reject discards the result of Fetch. The next call does not use its source.
func (r *Receiver) Reject(reason error) error {
	r.failures[r.progress.Peer] = newRefusal(refusedForGood, "%v", reason)
	r.config.Logger.Warn("the clone is unusable", "peer", r.progress.Peer, "reason", reason)
	return r.Discard()
}

// Fetch returns the source's profile when the files are complete and durable. Until Discard or Reject it returns the same again,
// also in another process, although the caller has moved the files.
func (r *Receiver) Fetch(ctx context.Context) (Profile, error) {
	for r.progress.Result == nil {
		if isWaiting, err := r.tryPeers(ctx); err != nil || ctx.Err() != nil {
			return Profile{}, cmp.Or(context.Cause(ctx), err)
		} else if isWaiting {
			notify.Sleep(ctx, peerRetryDelay)
		} else if r.progress.Result == nil {
			return Profile{}, fmt.Errorf("%w: %w", ErrUnavailable, r.describeFailures())
		}
	}
	r.updateStatus(func() { r.status.Source = "peer " + r.progress.Peer })
	return *r.progress.Result, nil
}

// tryPeers asks each peer at most once, in random order, and reports whether a later call can succeed.
// A source serves one clone at a time and each clone becomes a source, so a fleet doubles in each step.
func (r *Receiver) tryPeers(ctx context.Context) (isWaiting bool, _ error) {
	if failure := r.failures[r.progress.Peer]; failure != nil && failure.Code == refusedForNow {
		// In an outage of the primary or the relays every source is stale, and no other seed could begin. That time does not count.
		startTime := time.Now()
		if _, err := r.config.HoldLog(ctx); err != nil {
			return false, err
		}
		r.interruptionTime = r.interruptionTime.Add(time.Since(startTime))
	}
	peers := r.config.ListPeers(ctx)
	if len(peers) == 0 { // A relay may have answered too late.
		for peer, failure := range r.failures {
			if failure.Code == refusedAsBusy {
				peers = append(peers, peer)
			}
		}
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	if r.progress.Peer != "" {
		peers = slices.Insert(slices.DeleteFunc(peers, func(peer string) bool { return peer == r.progress.Peer }), 0, r.progress.Peer)
	}
	for _, peer := range peers {
		if failure := r.failures[peer]; failure != nil && failure.Code == refusedForGood {
			continue
		}
		err := r.fetchFrom(ctx, peer)
		failure, isRefusal := errors.AsType[*refusal](err)
		if !isRefusal || ctx.Err() != nil {
			return false, err
		}
		r.failures[peer] = failure
		if failure.Code == refusedAsBusy {
			isWaiting = true
			r.SetPhase("waiting for a peer that serves no other clone")
		}
		// Another source would make the receiver read all its files again.
		if peer == r.progress.Peer && failure.Code != refusedForGood && isAwaited(r.interruptionTime, r.progress.Duration) {
			r.SetPhase("waiting for the peer: " + failure.Message)
			return true, nil
		}
	}
	return isWaiting, nil
}

// isAwaited reports whether a receiver still waits for a source whose transfer has ended at endTime, after duration.
func isAwaited(endTime time.Time, duration time.Duration) bool {
	return time.Since(endTime) < min(max(duration, minSourceWait), slotExpiry)
}

func (r *Receiver) describeFailures() error {
	if len(r.failures) == 0 {
		return ErrNoPeer
	}
	var reasons []string
	for _, peer := range slices.Sorted(maps.Keys(r.failures)) {
		reasons = append(reasons, fmt.Sprintf("peer %s: %v", peer, r.failures[peer]))
	}
	if len(reasons) > maxListedReasons {
		reasons = append(reasons[:maxListedReasons], fmt.Sprintf("%d further peers", len(reasons)-maxListedReasons))
	}
	return errors.New(strings.Join(reasons, "; "))
}

// fetchFrom returns a *refusal unless the failure is the receiver's own.
func (r *Receiver) fetchFrom(ctx context.Context, peer string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	control, err := dialLink(ctx, peer, r.config.GetToken())
	if err != nil {
		return err
	}
	first := request{Operation: describe}
	if failure := r.failures[peer]; failure != nil && failure.Code == refusedAsBusy { // Its profile is known to be compatible.
		first.CloneID = r.progress.CloneID
	}
	described, err := control.call(first)
	if err != nil {
		return err
	}
	if err := r.config.Profile.checkSource(described.Profile); err != nil {
		return newRefusal(refusedForGood, "%v", err)
	}
	opened, err := control.call(request{Operation: open, CloneID: r.progress.CloneID, Cursor: r.progress.Cursor})
	if err != nil {
		return err
	}
	if !opened.IsResumable {
		r.progress.Cursor, r.progress.Pages, r.progress.Duration = cursor{}, map[string]pageSet{}, 0
		r.savedCursor = cursor{}
	}
	if peer != r.progress.Peer {
		r.failureCount, r.leastMissingBytes = 0, math.MaxInt64
	}
	r.progress.Peer = peer
	r.config.Logger.Info("seeding", "source", "peer "+peer, "method", "clone", "resumed", opened.IsResumable)
	r.updateStatus(func() {
		r.status = admin.SeedProgress{Phase: "waiting for the peer's checkpoint", Source: "peer " + peer}
	})
	running := &transfer{Receiver: r, control: control, peer: peer, cloneID: r.progress.CloneID, source: described.Profile, saveTime: time.Now()}
	err = running.run(ctx)
	r.interruptionTime = time.Now()
	if err == nil || ctx.Err() != nil {
		return err
	}
	r.config.Logger.Warn("the clone was interrupted", "peer", peer, "reason", err)
	status := r.GetStatus()
	if r.failureCount++; status.TotalBytes > 0 && status.TotalBytes-status.CopiedBytes < r.leastMissingBytes-blockBytes {
		r.failureCount, r.leastMissingBytes = 0, status.TotalBytes-status.CopiedBytes
	}
	if failure, isRefusal := errors.AsType[*refusal](err); isRefusal && r.failureCount >= maxFailureCount {
		return newRefusal(refusedForGood, "%v", failure)
	}
	return err
}
