package throttle

import (
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// FailoverDuration covers an election, the reconnection of the standbys and routers, and the requests that waited meanwhile.
const FailoverDuration = 3 * time.Second

// FailoverWatch tells whether any shard is failing over, which needs the cores and links that a backfill would use.
// An election that cannot finish counts only for FailoverDuration. The zero value is ready, and it is safe for concurrent use.
type FailoverWatch struct {
	mutex sync.Mutex
	// terms is by shard name.
	terms        map[string]int64
	electionTime time.Time
}

// RecordGroups must be called with each version of shardmap.State.Groups.
func (w *FailoverWatch) RecordGroups(now time.Time, groups map[string]*shardmap.Group) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	terms := make(map[string]int64, len(groups))
	for name, group := range groups {
		if previous, isKnown := w.terms[name]; isKnown && group.Term > previous {
			w.electionTime = now
		}
		terms[name] = group.Term
	}
	w.terms = terms
}

// IsFailingOver reports whether a term has risen within FailoverDuration before now.
func (w *FailoverWatch) IsFailingOver(now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return now.Sub(w.electionTime) < FailoverDuration
}
