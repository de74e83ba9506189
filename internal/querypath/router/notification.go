package router

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// One participant of a transaction may notify directly, because it becomes the coordinator, which is not prepared.
// So a transaction on one shard runs unchanged. The other participants queue their notifications until the commit.

// notifierRole describes how the statements of a transaction can have notified on one shard.
type notifierRole struct {
	notifiesDirectly, queuesNotifications bool
	// releaseClaim undoes sessionListener.claimBackend, unless it is nil.
	releaseClaim func()
}

// executeNotify runs a NOTIFY.
func (x *executor) executeNotify(e *execution) error {
	call, err := x.preparer.createSimpleStatement(e.portal.statement.plan.NotifySQL)
	if err == nil {
		_, err = x.runStep(&execution{portal: &portal{statement: call}, isSimpleQuery: true, isLast: e.isLast})
	}
	return err
}

// selectNotifyingShard returns the shard for a notifying statement without a sharded table. One
// that the transaction already has adds no participant. Otherwise all use the first owner, which orders them.
func (c *shardConnector) selectNotifyingShard(shardMap *shardmap.Map) string {
	pinned := c.transaction.Pinned
	if pinned != nil {
		return pinned[max(0, slices.IndexFunc(pinned, func(p *participant) bool { return p.notifiesDirectly }))].shard
	}
	return shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval)[0].Shard
}

// reuseRangeLock lets such a statement use a range that its transaction has locked, so that it waits for no cut.
func reuseRangeLock(tx *transaction, target *sqlroute.Target) {
	if p := tx.FindPinned(target.Shard); p != nil && len(p.lockedRanges) > 0 {
		target.Range = p.lockedRanges[0]
	}
}

// selectNotifyMode returns the mode of the statement of e on p, and records it.
func selectNotifyMode(e *execution, p *participant, effects *sqlroute.Effects) fencesql.NotifyMode {
	p.notifiesDirectly = p.notifiesDirectly || effects.HasDirectNotify
	isOtherNotifier := func(other *participant) bool { return other != p && other.notifiesDirectly }
	switch {
	case e.repeatsNotifications:
		return fencesql.NotifyDiscarded
	case !effects.HasOverridableNotify:
		return fencesql.NotifyDirectly
	case p.queuesNotifications, p.isMigrating, len(e.route.Targets) > 1, slices.ContainsFunc(p.shards.transaction.Pinned, isOtherNotifier):
		p.queuesNotifications = true
		return fencesql.NotifyQueued
	}
	p.notifiesDirectly = true
	return fencesql.NotifyDirectly
}

// moveNotifierFirst makes the participant that may be unable to prepare the coordinator.
func moveNotifierFirst(participants []*participant) {
	if index := slices.IndexFunc(participants, func(p *participant) bool { return p.notifiesDirectly }); index > 0 {
		participants[0], participants[index] = participants[index], participants[0]
	}
}

// isOnlyNotifier reports whether p must join the transaction of e although it has no effect: a notification assigns no transaction ID.
func isOnlyNotifier(e *execution, p *participant) bool {
	return p.notifiesDirectly && p == e.participants[0] &&
		!slices.ContainsFunc(e.participants, func(other *participant) bool { return other.hasEffect() || other.isPinned() })
}

// queuedNotifications has, for each participant with notifications, those that it must send.
type queuedNotifications map[*participant]twophase.QueuedNotifications

// readQueuedNotifications precedes a commit on several shards.
func readQueuedNotifications(participants []*participant) (queued queuedNotifications, err error) {
	participants = slices.DeleteFunc(slices.Clone(participants), func(p *participant) bool { return !p.queuesNotifications })
	for _, p := range participants {
		p.beginBatch()
		p.statementStep = p.stepCount
		p.queueCommand(twophase.ListNotificationsSQL)
		p.sendBatch()
	}
	queued, sent := queuedNotifications{}, twophase.NotificationSet{}
	for _, p := range participants {
		for message := range p.readRows {
			var row pgproto3.DataRow
			if row.Decode(message.GetBody()) == nil {
				queued[p] = sent.AddList(string(row.Values[0]))
			}
		}
		err = cmp.Or(err, p.getResult())
	}
	return queued, refuseRetry(err)
}

// addAnnouncements keeps the routers from relaying a notification of commit before all its parts are visible.
func (q queuedNotifications) addAnnouncements(commit *twophase.Transaction, coordinator *participant) {
	if coordinator.notifiesDirectly {
		commit.AddAnnouncement(coordinator.shard, false)
	}
	for p := range q {
		commit.AddAnnouncement(p.shard, true)
	}
}

// sendNotifications follows the commit. After a failure the shard's agent sends them.
func (q queuedNotifications) sendNotifications(commit *twophase.Transaction, isFinished bool) {
	for p, queued := range q {
		p.sendCommands(beginInternalWriteSQL, commit.FormatSend(queued, isFinished), "COMMIT")
	}
	for p := range q {
		p.drainBatch()
	}
}
