package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// A unique index that lacks the new key also compares a written row with follower
// rows, which may lag: their owner may have deleted them already. A violation or an
// ON CONFLICT skip would then be a wrong answer. So a writer that finds such a row
// takes a ticket and waits, and the shard's agent confirms the ticket once the
// incoming streams have passed a later barrier. The index then gives the right answer.
//
// The trigger cannot see a row that a stream has not committed yet. The router covers
// that case with RefreshFollowerRows; the trigger covers the writes of other triggers.

// formatFollowerCheck returns the events and the function body of the trigger
// that does so for table, or empty strings if none of its indexes needs it.
func (i *installer) formatFollowerCheck(table *catalog.Table) (events, body string) {
	if i.rangeLayout == nil {
		return "", ""
	}
	key := i.rangeLayout.TableKeys[table.FormatName()]
	var conditions, columns []string
	hasOnlyPlainColumns := true
	for _, index := range table.UniqueIndexes {
		if index.CoversKey(key) {
			continue
		}
		conditions = append(conditions, fmt.Sprintf("EXISTS (SELECT %s AND get_bit((SELECT readable FROM pgrekey.shard_state), %s) = 0)",
			table.FormatConflictSource(&index, "NEW."), formatRangeCall(i.rangeLayout.ID, key, "pgrekey_other.")))
		columns = append(columns, index.Columns...)
		hasOnlyPlainColumns = hasOnlyPlainColumns && index.Predicate == "" && len(index.Columns) == len(index.Expressions)
	}
	if len(conditions) == 0 {
		return "", ""
	}
	events = "BEFORE INSERT OR UPDATE"
	if hasOnlyPlainColumns { // A generated column counts as updated together with the columns that it depends on.
		slices.Sort(columns)
		events += " OF " + postgres.FormatColumnList("", slices.Compact(columns))
	}
	return events, fmt.Sprintf(`#variable_conflict use_column
BEGIN
    IF %s THEN
        PERFORM pgrekey.wait_for_streams();
    END IF;
    RETURN NEW;
END`, strings.Join(conditions, " OR "))
}

// FindWaitingTicket returns the newest ticket of a writer that waits for the
// incoming streams, and the ranges that the shard follows. ticket is 0 if all are confirmed.
func FindWaitingTicket(ctx context.Context, conn *pgx.Conn) (ticket int64, followedRanges shardmap.RangeSet, err error) {
	var ranges pgtype.Bits
	err = conn.QueryRow(ctx, `SELECT CASE WHEN issued.is_called AND issued.last_value > confirmed.last_value THEN issued.last_value ELSE 0 END, assigned & ~readable
		FROM pgrekey.issued_ticket AS issued, pgrekey.confirmed_ticket AS confirmed, pgrekey.shard_state`).Scan(&ticket, &ranges)
	return ticket, ranges.Bytes, err
}

// ConfirmTicket releases the writers up to ticket. The incoming streams must
// have passed barriers that were emitted after FindWaitingTicket returned it.
func ConfirmTicket(ctx context.Context, conn *pgx.Conn, ticket int64) error {
	_, err := conn.Exec(ctx, "SELECT setval('pgrekey.confirmed_ticket', $1)", ticket)
	return err
}
