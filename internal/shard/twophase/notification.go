package twophase

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// PostgreSQL cannot prepare a transaction that has a notification. A participant therefore stores its notifications
// in a table, and the router sends them on that shard after the commit. The Resolver sends those that a router has left.

// NotificationSQL creates that table and its functions in the schema pgrekey.
//
//go:embed notification.sql
var NotificationSQL string

const (
	// ListNotificationsSQL returns the argument of NotificationSet.AddList, or no row.
	ListNotificationsSQL = "SELECT pgrekey.list_notifications()"
	// SendOwnNotificationsSQL precedes the COMMIT of a transaction that has only one participant.
	SendOwnNotificationsSQL = "SELECT pgrekey.send_notifications(pg_catalog.pg_current_xact_id_if_assigned(), '{}')"
)

// NotificationSet has the digests of one transaction's notifications. Like PostgreSQL, it sends equal ones once.
type NotificationSet map[string]bool

// QueuedNotifications selects the notifications that one participant sends after the commit.
type QueuedNotifications struct {
	transactionID  string
	skippedDigests []string
}

// AddList adds one participant's list, and returns its new notifications.
func (s NotificationSet) AddList(list string) QueuedNotifications {
	transactionID, digests, _ := strings.Cut(list, " ")
	var skippedDigests []string
	for digest := range strings.FieldsSeq(digests) {
		if s[digest] {
			skippedDigests = append(skippedDigests, digest)
		}
		s[digest] = true
	}
	return QueuedNotifications{transactionID: transactionID, skippedDigests: skippedDigests}
}

// FormatSend returns the statement that sends queued. If every part of t isFinished, it omits the announcement.
func (t *Transaction) FormatSend(queued QueuedNotifications, isFinished bool) string {
	skippedSQL := sqltext.QuoteLiteral(formatArray(queued.skippedDigests))
	if isFinished {
		skippedSQL = "pg_catalog.array_append(" + skippedSQL + ", " + t.formatAnnouncementDigest() + ")"
	}
	return fmt.Sprintf("SELECT pgrekey.send_notifications(%s, %s)", sqltext.QuoteLiteral(queued.transactionID), skippedSQL)
}

// sendAbandonedNotifications sends those of the committed transactions in earlierIDs, and returns the IDs of the others.
func sendAbandonedNotifications(ctx context.Context, conn *pgx.Conn, earlierIDs []string) ([]string, error) {
	if _, err := conn.Exec(ctx, "SELECT pgrekey.send_notifications(id::xid8, '{}') FROM unnest($1::text[]) AS id", earlierIDs); err != nil {
		return earlierIDs, err
	}
	rows, _ := conn.Query(ctx, "SELECT DISTINCT transaction_id::text FROM pgrekey.queued_notification")
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
