package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"slipstream/internal/datadir"
	"slipstream/internal/operator"
)

const (
	knownFollowersFileName = "followers.json"
	// knownFollowerRetention ends the reports about a node that nobody has started again or forgotten.
	knownFollowerRetention = 7 * 24 * time.Hour
)

// knownFollowers remembers the admin URLs of the nodes that have used this relay, so that the status command notices a missing one.
type knownFollowers struct {
	mutex sync.Mutex
	// path is empty until load. The file has only the URLs, so their retention starts again with the process.
	path      string
	seenTimes map[string]time.Time
}

func (k *knownFollowers) load(path string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.path, k.seenTimes = path, map[string]time.Time{}
	for _, url := range datadir.ReadHint[[]string](path) {
		k.seenTimes[url] = time.Now()
	}
}

// add notes that the node with adminURL has connected or disconnected.
func (k *knownFollowers) add(adminURL string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	_, isKnown := k.seenTimes[adminURL]
	if adminURL == "" || k.path == "" || !isKnown && len(k.seenTimes) >= maxConnections {
		return
	}
	if k.seenTimes[adminURL] = time.Now(); !isKnown {
		k.save()
	}
}

// listMissing returns the known URLs that are not among presentURLs.
func (k *knownFollowers) listMissing(presentURLs []string) []string {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var missing []string
	knownCount := len(k.seenTimes)
	for url, seenTime := range k.seenTimes {
		if _, isPresent := slices.BinarySearch(presentURLs, url); isPresent {
			continue
		} else if time.Since(seenTime) > knownFollowerRetention {
			delete(k.seenTimes, url)
		} else {
			missing = append(missing, url)
		}
	}
	if len(k.seenTimes) < knownCount {
		k.save()
	}
	slices.Sort(missing)
	return missing
}

// forget serves operator.ForgetPath, and answers with the URLs that it has forgotten.
func (k *knownFollowers) forget(_ context.Context, request operator.Followers) (operator.Followers, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var forgotten operator.Followers
	for _, url := range request.AdminURLs {
		if _, isKnown := k.seenTimes[url]; isKnown {
			delete(k.seenTimes, url)
			forgotten.AdminURLs = append(forgotten.AdminURLs, url)
		}
	}
	if len(forgotten.AdminURLs) > 0 {
		k.save()
	}
	return forgotten, nil
}

func (k *knownFollowers) save() { datadir.WriteHint(k.path, slices.Sorted(maps.Keys(k.seenTimes))) }
