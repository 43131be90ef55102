package routing

import (
	"cmp"
	"sync"
	"time"

	"slipstream/internal/pgwire/routerlink"
)

// RoleWrites covers the acknowledged commits of one role. It is safe for concurrent use.
type RoleWrites struct {
	mutex sync.Mutex
	point routerlink.Point
	// latestAt follows all of them, and unlocatedAt those that point may lack. It is zero if there is none.
	latestAt, unlocatedAt time.Time
}

// NoteCommit precedes the acknowledgment of a commit. point is zero, or a position of the primary that was read after the commit
// and after readAt.
func (w *RoleWrites) NoteCommit(point routerlink.Point, readAt, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !now.After(w.latestAt) {
		now = w.latestAt.Add(time.Nanosecond) // GetLatest has to change.
	}
	w.latestAt = now
	order := cmp.Or(cmp.Compare(point.History.Timeline, w.point.History.Timeline), cmp.Compare(point.StartTime, w.point.StartTime),
		cmp.Compare(point.ResetTime, w.point.ResetTime))
	if point.Position == 0 || order < 0 {
		w.unlocatedAt = now
		return
	}
	if order > 0 || point.Position > w.point.Position {
		w.point = point
	}
	if readAt.After(w.unlocatedAt) {
		w.unlocatedAt = time.Time{}
	}
}

// GetLatest returns a position that contains the commits, or zero, and a time that follows them. That is zero before the first.
func (w *RoleWrites) GetLatest() (routerlink.Point, time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.unlocatedAt.IsZero() {
		return routerlink.Point{}, w.latestAt
	}
	return w.point, w.latestAt
}
