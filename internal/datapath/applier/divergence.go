package applier

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

// Three kinds of change show that a follower's rows can differ from its owner's: a change to a range that the destination owns,
// a delete that matches no row of a keyless table, and those of canIndexHideRow. The applier records their ranges and continues, because
// a stopped stream would prevent a rollback. The workflow moves the record to the map before each cut and each verification.

const absentRowReason = "changes matched no row, so their ranges need a verification"

// canIndexHideRow reports whether the row that net has not found can exist behind a damaged index, and be served without a verification.
// An old shard has no copy that could lack the row. A repeated delete also finds none, which only costs that verification.
func canIndexHideRow(schema *change.Schema, net *change.NetChange) bool {
	return net.HadRow && schema.IsForward() && schema.Tables[net.TableIndex].HasVariableLengthKey()
}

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
