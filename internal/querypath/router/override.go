package router

import (
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// Overrides make the server plan cached statements again, so only a statement that needs one gets them. See journal/decisions/function-overrides.md.

// queueOverrides precedes the statement of e, and reports whether queueOverridesEnd must follow it.
func queueOverrides(e *execution, p *participant) (isEnabled bool) {
	effects := e.portal.statement.plan.GetEffects()
	sharesTime, mode := e.timeSource == txn.TimeShared && e.getTimeEffects().HasOverridableTime, selectNotifyMode(e, p, effects)
	p.shards.listener.claimBackend(p)
	if isEnabled = sharesTime || mode != fencesql.NotifyDirectly; isEnabled {
		p.queueCommand(fencesql.FormatEnableOverrides(sharesTime, mode))
	}
	return isEnabled
}

// needsOverrides is true if queueOverrides can be, on any participant.
func (e *execution) needsOverrides() bool {
	return e.timeSource == txn.TimeShared && e.getTimeEffects().HasOverridableTime || e.repeatsNotifications ||
		e.portal.statement.plan.GetEffects().HasOverridableNotify
}

func queueOverridesEnd(p *participant) {
	if p.mode == txn.ModeJoin {
		p.queueCommand(fencesql.DisableOverrides)
	}
}

// canOutlastOverrides reports whether e can leave a suspended portal that computes rows after queueOverridesEnd.
func canOutlastOverrides(tx *transaction, e *execution) bool {
	return e.rowLimit > 0 && e.getKind() != sqlroute.KindWrite && len(e.route.Targets) == 1 &&
		(e.mode == txn.ModeJoin || tx.FindPinned(e.route.Targets[0].Shard) != nil)
}
