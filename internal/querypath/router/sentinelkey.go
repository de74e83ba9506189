package router

import (
	"errors"
	"strings"
	"sync"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// No sequence skips a sentinel, a supplied value in the last sixteenth of its type. So a shard
// refuses a generated value there too, until the router checks the statement as if it supplied that value.

var errUnreportedKey = &transientError{cause: errors.New("a generated key is in the last sixteenth of its type, and needs a search")}

// sentinelKeys remembers the statements that have written such a value.
type sentinelKeys struct {
	// selections has additions to sqlroute.Route.ReportedKeys, by the hash of the statement's fingerprint.
	selections sync.Map
}

// extendRoute follows the routing of plan.
func (k *sentinelKeys) extendRoute(plan *sqlroute.Plan, route *sqlroute.Route) {
	if plan.Kind != sqlroute.KindWrite {
		return
	}
	if selection, isFound := k.selections.Load(plan.Fingerprint.Hash); isFound {
		route.ReportedKeys += selection.(string)
	}
}

// recordRefusal returns err, unless that asks for the reports of a key.
func (k *sentinelKeys) recordRefusal(e *execution, err error) error {
	refusal, isFound := errors.AsType[*pgwire.Error](err)
	if !isFound || refusal.ConstraintName != fence.UnreportedKeyConstraint {
		return err
	}
	hash := e.portal.statement.plan.Fingerprint.Hash
	if selection, _ := k.selections.LoadOrStore(hash, refusal.Detail); !strings.Contains(selection.(string), refusal.Detail) {
		k.selections.Store(hash, selection.(string)+refusal.Detail)
	}
	if !canUndoStatement(e) {
		return refuseRetry(errUnreportedKey)
	}
	return errUnreportedKey
}
