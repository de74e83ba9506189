package router

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// setConstraintModes runs a SET CONSTRAINTS. That can fire the deferred triggers, which must not miss a returned row; see rowreturn.go.
func (c *commitCoordinator) setConstraintModes(plan *sqlroute.Plan) error {
	tx, startTime := c.transaction, time.Now()
	needsCheck := slices.ContainsFunc(tx.Pinned, func(p *participant) bool { return p.hasDeferredMarker })
	if needsCheck {
		if err := tx.RunOnPinned(pinnedShards{}, fence.SaveRowReturnCount); err != nil {
			return err
		}
	}
	if err := c.shards.runDeferredChecks(func() error { return tx.SetModes(pinnedShards{}, plan) }); err != nil || !needsCheck {
		return c.reviewDeferredForeignKeys(startTime, err)
	}
	return tx.RunOnPinned(pinnedShards{}, fence.CheckSavedRowReturnCount)
}
