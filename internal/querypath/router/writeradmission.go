package router

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

var (
	errSingleCutPending    = errors.New("a cut of all ranges is pending")
	errFollowerRowsExposed = errors.New("stored code could meet follower rows until one layout owns all ranges; see `pgrekey reshard status`")
)

// writerAdmission holds writers in the router for a move that needs a single cut. The zero value is ready.
type writerAdmission struct {
	mutex sync.Mutex
	// cutID is the newest pending cut that has held a writer.
	cutID int64
	// holdDeadline ends the holds of that cut, because a router without a controller does not see its decision.
	holdDeadline time.Time
}

// admitStatement returns a transientError if the attempt of e must wait. It follows execution.selectMode.
func (a *writerAdmission) admitStatement(e *execution, tx *transaction) error {
	move := e.shardMap.Move
	isInMove := func(target sqlroute.Target) bool { return !move.IsUnaffected(target.Shard) }
	if !e.takesLock || !move.NeedsSingleCut() || move.IsPartial() && !slices.ContainsFunc(e.route.Targets, isInMove) {
		return nil
	}
	if move.ExposesFollowerRows() {
		return &transientError{cause: errFollowerRowsExposed}
	}
	// The cut waits for the transactions that have begun, so they must continue.
	hasBegun := len(tx.Pinned) > 0 || e.holdsReferenceLock
	if cut := move.Cut; cut != nil && cut.Decision == shardmap.DecisionPending && !hasBegun && a.isHolding(cut.ID) {
		return &transientError{cause: errSingleCutPending}
	}
	return nil
}

func (a *writerAdmission) isHolding(cutID int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if cutID > a.cutID {
		a.cutID, a.holdDeadline = cutID, time.Now().Add(cutover.Deadline)
	}
	return cutID == a.cutID && time.Now().Before(a.holdDeadline)
}
