package router

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// One participant of a transaction may notify directly, because it becomes the coordinator, which is not prepared.
// So a transaction on one shard runs unchanged. The other participants queue their notifications until the commit.

// notifierRole describes how the statements of a transaction can have notified on one shard.
type notifierRole struct{ notifiesDirectly, queuesNotifications bool }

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

// queuedNotifications has, for each participant with notifications, the statement that sends them.
type queuedNotifications map[*participant]string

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
				queued[p] = sent.FormatSend(string(row.Values[0]))
			}
		}
		err = cmp.Or(err, p.getResult())
	}
	return queued, refuseRetry(err)
}

// sendNotifications follows the commit. After a failure the shard's agent sends them.
func (q queuedNotifications) sendNotifications() {
	for p, sql := range q {
		p.sendCommands(beginInternalWriteSQL, sql, "COMMIT")
	}
	for p := range q {
		p.drainBatch()
	}
}
