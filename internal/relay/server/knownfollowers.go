package server

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/errorlog"
	"slipstream/internal/operator"
)

const (
	knownFollowersFileName = "followers.json"
	// knownFollowerRetention ends the reports about a node that nobody has started again or forgotten.
	knownFollowerRetention = 7 * 24 * time.Hour
)

// knownFollowers remembers the nodes that have used this relay by their admin URLs: so that the log is kept
// for them, and so that the status command notices a missing one.
type knownFollowers struct {
	path     string
	holdTime time.Duration
	logger   *slog.Logger
	// saveMutex orders the changes and their writes. It precedes mutex, which is never held during a write.
	saveMutex sync.Mutex
	failures  errorlog.Limiter

	mutex     sync.Mutex
	followers map[string]knownFollower
}

type knownFollower struct {
	// position is the one after which the node needs the log, or zero. It is on disk before it rises here, so a
	// restarted relay never finds a position that its log has passed.
	position change.Position
	seenTime time.Time
}

// storedFollower has no time of day, because the relay's own downtime must not count against a node.
type storedFollower struct {
	Position       change.Position `json:"position"`
	AbsenceSeconds int64           `json:"absence_seconds"`
}

func (k *knownFollowers) load(path string, holdTime time.Duration, logger *slog.Logger) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.path, k.holdTime, k.logger, k.followers = path, holdTime, logger, map[string]knownFollower{}
	for url, stored := range datadir.ReadHint[map[string]storedFollower](path) {
		k.followers[url] = knownFollower{stored.Position, time.Now().Add(-time.Duration(stored.AbsenceSeconds) * time.Second)}
	}
}

// close saves the times of absence.
func (k *knownFollowers) close() {
	k.update(func(followers map[string]knownFollower) bool { return len(followers) > 0 })
}

// update replaces the followers by a copy that edit has changed. It first saves the copy if edit returns true.
func (k *knownFollowers) update(edit func(map[string]knownFollower) (needsSave bool)) {
	k.saveMutex.Lock()
	defer k.saveMutex.Unlock()
	followers := maps.Clone(k.getFollowers())
	if edit(followers) {
		stored := map[string]storedFollower{}
		for url, follower := range followers {
			stored[url] = storedFollower{follower.position, int64(time.Since(follower.seenTime).Seconds())}
		}
		// On a full disk the positions must still rise, which frees space.
		if err := datadir.WriteJSON(k.path, stored); err != nil {
			k.failures.Warn(k.logger, "cannot save the positions of the followers", err)
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.followers = followers
}

// getFollowers returns a map that nobody changes.
func (k *knownFollowers) getFollowers() map[string]knownFollower {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.followers
}

// retain notes that the node with adminURL is running. Unless position is zero, it is the one after which the node needs the log.
func (k *knownFollowers) retain(adminURL string, position change.Position) {
	k.update(func(followers map[string]knownFollower) bool {
		maps.DeleteFunc(followers, func(_ string, follower knownFollower) bool { return k.isForgotten(follower) })
		previous, isKnown := followers[adminURL]
		if adminURL == "" || !isKnown && len(followers) >= maxConnections {
			return false
		}
		followers[adminURL] = knownFollower{cmp.Or(position, previous.position), time.Now()}
		return !isKnown || followers[adminURL].position != previous.position
	})
}

func (k *knownFollowers) isForgotten(follower knownFollower) bool {
	return time.Since(follower.seenTime) > max(knownFollowerRetention, k.holdTime)
}

// listHolders returns the nodes whose positions have not expired.
func (k *knownFollowers) listHolders() map[string]knownFollower {
	holders := maps.Clone(k.getFollowers())
	maps.DeleteFunc(holders, func(_ string, follower knownFollower) bool {
		return follower.position == 0 || time.Since(follower.seenTime) > k.holdTime
	})
	return holders
}

func (k *knownFollowers) listHeldPositions() (positions []change.Position) {
	for _, holder := range k.listHolders() {
		positions = append(positions, holder.position)
	}
	return positions
}

// listMissing returns the known URLs that are not among presentURLs.
func (k *knownFollowers) listMissing(presentURLs []string) []string {
	var missing []string
	for url, follower := range k.getFollowers() {
		if _, isPresent := slices.BinarySearch(presentURLs, url); !isPresent && !k.isForgotten(follower) {
			missing = append(missing, url)
		}
	}
	slices.Sort(missing)
	return missing
}

// forget serves operator.ForgetPath, and answers with the URLs that it has forgotten.
func (k *knownFollowers) forget(_ context.Context, request operator.Followers) (forgotten operator.Followers, _ error) {
	k.update(func(followers map[string]knownFollower) bool {
		for _, url := range request.AdminURLs {
			if _, isKnown := followers[url]; isKnown {
				delete(followers, url)
				forgotten.AdminURLs = append(forgotten.AdminURLs, url)
			}
		}
		return len(forgotten.AdminURLs) > 0
	})
	return forgotten, nil
}
