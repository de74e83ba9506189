package router

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// writeFlushThresholdBytes is high, so that a client that reads slowly does not keep a write's locks held.
const writeFlushThresholdBytes = 16 << 20

var errResultTooLarge = pgwire.NewError(codeLimitExceeded,
	"the result of a multi-shard write, locking read or fetch with a row limit exceeds %d bytes", maxBufferedResultBytes).
	AddHint("Restrict the statement by its shard key, or fetch all rows at once.")

// executor runs statements on the shards. pipeline.go has the order of its hooks.
type executor struct {
	router       *router
	client       *clientConn
	transaction  *transaction
	portals      *portalSet
	shards       *shardConnector
	preparer     *statementPreparer
	lookups      *lookupClient
	sender       *batchSender
	relay        *replyRelay
	observer     *trafficObserver
	timeSelector *timeSelector

	// route is scratch space that makes an execution allocation-free.
	route           sqlroute.Route
	lastCursorIndex int
}

func (x *executor) routeExecution(e *execution) error {
	if e.computeRoute != nil {
		e.computeRoute(e.shardMap, e.route)
		return nil
	}
	st := e.portal.statement
	if err := x.preparer.refreshPlan(st, e.shardMap); err != nil {
		return err
	}
	if err := cmp.Or(st.checkParameterFormats(&e.portal.arguments), e.checkCommonDefaults()); err != nil {
		return err
	}
	request := e.portal.buildRequest()
	request.Redirects, request.KeepsAssignments = e.keys.redirects, e.keepsAssignments || e.isStep
	request.IsRowList, request.Role = e.isShardCopy(), x.transaction.Effective.CurrentUser
	request.NeedsPlanCheck, request.RowAgeShards = e.needsPlanCheck(x.transaction), e.selectRowAgeShards(x.router, x.transaction)
	request.CanKeepSnapshot = x.transaction.canKeepSnapshot()
	request.DrawShards, request.HasSortedRows = e.drawShards, e.hasSortedRows
	switch st.plan.Kind {
	case sqlroute.KindShow:
		destination := shardmap.Destination{Shard: x.shards.selectAnyShard(e.shardMap), Range: shardmap.NoRange}
		*e.route = sqlroute.Route{Targets: []sqlroute.Target{{Destination: destination, SQL: st.plan.SQL}}}
		return nil
	case sqlroute.KindAnyShard:
		request.PreferredShard = x.shards.selectCatalogShard(e.shardMap, st.plan)
		if st.plan.GetEffects().CanNotify() {
			request.PreferredShard = x.shards.selectNotifyingShard(e.shardMap)
		}
		if owner := x.transaction.id.owner; owner != nil && st.plan.GetEffects().TransactionID.IsRead {
			request.PreferredShard = owner.shard
		}
		if owner := x.transaction.identity.owner; owner != nil && readsBackendIdentity(e) {
			request.PreferredShard = owner.shard
		}
	}
	plan, err := st.plan.WithHint(x.transaction.Effective.Hint)
	if err != nil {
		return err
	}
	if x.transaction.HasEarlierWrite {
		plan = plan.WithEarlierWrite()
	}
	if e.keys.needsProposedSearch {
		if err := x.redirectProposedRows(e, plan, request); err != nil {
			return err
		}
		request.Redirects = e.keys.redirects
	}
	if request.HasEarlierWrite = x.transaction.HasEarlierWrite; e.allowsTentativeRoute(x.transaction) {
		request.Probes, e.probes.cache, e.probes.lookups, e.probes.plan = &e.probes, x.router.lookupCache, &e.lookups, plan
	}
	if err := x.lookups.routeWithLookups(e, plan, &request); err != nil {
		return err
	}
	if len(e.route.Targets) > 1 {
		st.declareUserTypes()
	}
	st.tenant, e.routedPlan = e.route.Tenant, plan
	return x.finishRouting(e)
}

func (x *executor) runOnSingleShard(e *execution) error {
	e.portal.cursorName = ""
	if e.rowLimit > 0 && e.mode != txn.ModeAutocommit {
		x.lastCursorIndex++
		e.portal.cursorName = "pgrekey_" + strconv.Itoa(x.lastCursorIndex)
	}
	if err := x.sendAndCheck(e, func() error { return x.sender.sendToTarget(e, &e.route.Targets[0]) }); err != nil {
		return err
	}
	return x.relay.relayReply(e, e.participants[0])
}

// finishAttempt pins the participants that the transaction needs from now on, and releases the others.
func (x *executor) finishAttempt(e *execution) {
	tx := x.transaction
	for _, p := range e.participants {
		if e.mode == txn.ModeJoin && !p.isPinned() && (len(e.participants) == 1 || p.hasEffect() || isOnlyNotifier(e, p) || e.holdWrites != nil) {
			tx.PinParticipant(p, e.shardMap)
		}
		tx.identity.recordSource(e, p)
		tx.lockedRows.recordAttempt(e, p)
		p.finishTimeReport(true)
		if target := e.findTarget(p.shard); e.takesLock && p.isPinned() && target.Ranges == nil && !p.holdsLock(target) {
			p.lockedRanges = append(p.lockedRanges, target.Range)
		}
		if p.isSuspended() && e.mode != txn.ModeAutocommit {
			e.portal.cursor, e.portal.cursorColumns = p, p.columns
		} else {
			if e.portal.cursorName != "" && len(e.participants) == 1 {
				p.closePortalLater(e.portal.cursorName)
			}
			p.releaseUnlessPinned()
		}
	}
}

// holdsLock reports whether a lock of the transaction keeps every cut away from target.
func (p *participant) holdsLock(target *sqlroute.Target) bool {
	return target.Ranges == nil && slices.Contains(p.lockedRanges, target.Range)
}

// finishRouting prepares the execution for what its route requires.
func (x *executor) finishRouting(e *execution) error {
	if e.getKind() == sqlroute.KindWrite {
		x.portals.recordWrite(e.portal.statement.plan)
	}
	holdsAdvisoryLock := len(x.shards.mirrorKeys) > 0
	if holdsAdvisoryLock && e.getKind().NeedsWriteAssertion() && len(e.route.Targets) == 1 {
		e.deferCommit() // proveLocksForCommit must precede the commit.
	}
	if e.route.WritesReferenceTable {
		return admitReferenceWrite(e)
	}
	if plan := e.portal.statement.plan; plan.Kind == sqlroute.KindAnyShard && plan.GetEffects().CanNotify() {
		reuseRangeLock(x.transaction, &e.route.Targets[0])
	}
	if e.portal.statement.plan.LocksOnlyReferenceCopy(e.shardMap) {
		return sqlroute.ErrReferenceLock
	}
	if e.needsReferenceLocks() {
		return errNeedsReferenceLocks
	}
	if plan := e.portal.statement.plan; canDisableSynchronousCommit(plan.GetEffects()) || plan.CanDeferCommitSetting() {
		e.deferCommit() // A commit at Sync would run deferred triggers after postgres.CommitGuard.
	}
	if e.getKind() == sqlroute.KindWrite && e.mustUndoTentativeAttempt() {
		e.deferCommit()
	}
	if e.route.ReportsCommits && e.getKind().NeedsWriteAssertion() && len(e.route.Targets) == 1 {
		observed := x.router.commitDigests.getDigest(e.route.Targets[0].Shard)
		e.lookups.expectedDigest = observed.digest
		if e.wasHeld || e.lookups.startTime.Sub(observed.time) < minStableDigestAge {
			e.deferCommit()
		}
	}
	return nil
}

func canDisableSynchronousCommit(effects *sqlroute.Effects) bool {
	return effects.HasUnknownCode || slices.Contains(effects.LocalSettings, "synchronous_commit") ||
		slices.Contains(effects.LocalSettings, sqlroute.AnySetting)
}
