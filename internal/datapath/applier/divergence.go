package applier

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// Two kinds of change show that a follower's rows differ from its owner's: a change to a range that the destination owns,
// and a delete that matches no row of a keyless table. The applier records their ranges and continues, because a stopped
// stream would prevent a rollback. The workflow moves the record to the map before each cut and each verification.
// A change to a table with a key can match no row for several ordinary reasons, so it shows nothing.

func (t *applyTransaction) recordDivergence(ctx context.Context, ranges []int, reason string) error {
	if len(ranges) == 0 {
		return nil
	}
	t.Logger.Warn(reason, "row_count", len(ranges))
	_, err := t.session.conn.Exec(ctx,
		"INSERT INTO pgrekey.divergent_range SELECT unnest($1::integer[]) EXCEPT TABLE pgrekey.divergent_range", ranges)
	return err
}

// ListDivergentRanges returns the ranges whose follower rows the shard's applier has found to differ.
func ListDivergentRanges(ctx context.Context, conn *pgx.Conn) ([]int, error) {
	rows, _ := conn.Query(ctx, "TABLE pgrekey.divergent_range")
	return pgx.CollectRows(rows, pgx.RowTo[int])
}

// DeleteDivergentRanges removes ranges from the result of ListDivergentRanges. A verification of them must begin afterwards.
func DeleteDivergentRanges(ctx context.Context, conn *pgx.Conn, ranges []int) error {
	_, err := conn.Exec(ctx, "DELETE FROM pgrekey.divergent_range WHERE range_index = ANY ($1)", ranges)
	return err
}
