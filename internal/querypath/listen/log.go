package listen

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// MaxBacklogBytes limits the notifications of a hub from the oldest one that a subscription has not taken.
	MaxBacklogBytes = 64 << 20
	// backlogCheckBytes is the growth of the log after which the subscriptions are compared with MaxBacklogBytes.
	backlogCheckBytes  = 1 << 20
	entryOverheadBytes = 80
)

var errBacklog = fmt.Errorf("the session has stayed in a transaction, or has not read, while %d bytes of notifications arrived",
	MaxBacklogBytes)

// notificationLog stores each notification once for all subscriptions. Only those refer to its earlier entries.
type notificationLog struct {
	last      *logEntry
	byteCount int64
}

type logEntry struct {
	pgproto3.NotificationResponse
	// senderID is the Subscription.processID of the session that has sent the notification, or 0 if that does not listen on this hub.
	senderID uint32
	// offset is notificationLog.byteCount before the entry.
	offset int64
	next   *logEntry
}

func (l *notificationLog) appendEntry(entry *logEntry) {
	if entry.offset = l.byteCount; l.last != nil {
		l.last.next = entry
	}
	l.last = entry
	l.byteCount += int64(entryOverheadBytes + len(entry.Channel) + len(entry.Payload))
}

// appendNotification never waits for a session, so that no client can fill the notification queue of a shard.
func (h *hub) appendNotification(shard string, notification pgproto3.NotificationResponse) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	entry := &logEntry{NotificationResponse: notification}
	if sender := h.senders[Backend{Shard: shard, ProcessID: notification.PID}]; sender != nil {
		entry.senderID = sender.processID
	}
	h.log.appendEntry(entry)
	for subscription, isActive := range h.channels[entry.Channel] {
		if isActive && subscription.firstPending == nil && subscription.ctx.Err() == nil {
			subscription.firstPending = entry
			sendSignal(subscription.hasPending)
		}
	}
	if entry.offset/backlogCheckBytes == h.log.byteCount/backlogCheckBytes {
		return
	}
	for subscription := range h.subscriptions {
		if first := subscription.firstPending; first != nil && h.log.byteCount-first.offset > MaxBacklogBytes {
			subscription.firstPending = nil
			subscription.fail(errBacklog)
		}
	}
}
