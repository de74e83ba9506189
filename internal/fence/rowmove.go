package fence

import (
	_ "embed"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

//go:embed rowmove.sql
var rowMoveSQL string

// RowMoveLabel is the twophase.Transaction.Label of a transaction that moves rows.
const RowMoveLabel = "row_move"

// The SQLSTATE values of the reports of row moves, by the snapshot that they describe. rowmove.sql explains them.
const (
	CodeRowMovesBefore = "PR031"
	CodeRowMovesDuring = "PR032"
	CodeRowMovesAfter  = "PR033"
)

// The statements that report row moves around a statement, and the condition that does so in its snapshot.
const (
	ReportRowMovesBefore = "SELECT pgrekey.report_row_moves('" + CodeRowMovesBefore + "')"
	ReportRowMovesDuring = "(SELECT pgrekey.report_row_moves('" + CodeRowMovesDuring + "'))"
	ReportRowMovesAfter  = "SELECT pgrekey.report_row_moves('" + CodeRowMovesAfter + "')"
	// RefuseRowMoves raises CodeFrozen where ReportRowMovesAfter would send a report.
	RefuseRowMoves = "SELECT pgrekey.report_row_moves(NULL)"
)

// FormatRowMoveRecord returns the statement that records a row move to or from peer.
func FormatRowMoveRecord(peer string, tag int64) string {
	return fmt.Sprintf("SELECT pgrekey.record_row_move(%s, %d)", postgres.QuoteLiteral(peer), tag)
}

// FormatMovableCheck returns the statement that raises unless the router can move rows of the table called tableName.
func FormatMovableCheck(tableName string) string {
	return "SELECT pgrekey.check_movable(" + postgres.QuoteLiteral(tableName) + ")"
}

// FormatOwnershipCondition returns the condition under which the row trigger of shard accepts the key
// of a row of the table called tableName. qualifier is as for keyspace.Key.FormatIDExpression.
func FormatOwnershipCondition(shardMap *shardmap.Map, shard, tableName, qualifier string) string {
	if !shardMap.Move.IsFencedByRange() {
		return FormatPlacementCondition(shardMap.GetServingLayout(), shard, tableName, qualifier)
	}
	target := shardMap.Move.Target
	condition := fmt.Sprintf("pg_catalog.get_bit((SELECT readable FROM pgrekey.shard_state), %s) = 1", formatRangeCall(target.ID, target.TableKeys[tableName], qualifier))
	if !target.HasShard(shard) {
		condition += " AND " + FormatPlacementCondition(shardMap.Current, shard, tableName, qualifier)
	}
	return condition
}
