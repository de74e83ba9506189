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
	// ListNotificationsSQL returns the argument of NotificationSet.FormatSend, or no row.
	ListNotificationsSQL = "SELECT pgrekey.list_notifications()"
	// SendOwnNotificationsSQL precedes the COMMIT of a transaction that has only one participant.
	SendOwnNotificationsSQL = "SELECT pgrekey.send_notifications(pg_catalog.pg_current_xact_id_if_assigned(), '{}')"
)

// NotificationSet has the digests of one transaction's notifications. Like PostgreSQL, it sends equal ones once.
type NotificationSet map[string]bool

// FormatSend adds one participant's list, and returns the statement that sends its new notifications after the commit.
func (s NotificationSet) FormatSend(list string) string {
	transactionID, digests, _ := strings.Cut(list, " ")
	var skippedDigests []string
	for digest := range strings.FieldsSeq(digests) {
		if s[digest] {
			skippedDigests = append(skippedDigests, digest)
		}
		s[digest] = true
	}
	return fmt.Sprintf("SELECT pgrekey.send_notifications(%s, %s)",
		sqltext.QuoteLiteral(transactionID), sqltext.QuoteLiteral(formatArray(skippedDigests)))
}

// sendAbandonedNotifications sends those of the committed transactions in earlierIDs, and returns the IDs of the others.
func sendAbandonedNotifications(ctx context.Context, conn *pgx.Conn, earlierIDs []string) ([]string, error) {
	if _, err := conn.Exec(ctx, "SELECT pgrekey.send_notifications(id::xid8, '{}') FROM unnest($1::text[]) AS id", earlierIDs); err != nil {
		return earlierIDs, err
	}
	rows, _ := conn.Query(ctx, "SELECT DISTINCT transaction_id::text FROM pgrekey.queued_notification")
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
