package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const codeUndefinedTable = "42P01"

// lockWholeShard precedes a change of the shard's epoch. A transaction that holds
// this lock relies on that epoch until it ends, and cannot repeat a refused statement.
const lockWholeShard = "SELECT pg_catalog.pg_advisory_xact_lock(1380339267, -1)"

type installer struct {
	conn     *pgx.Conn
	shardMap *shardmap.Map
	shard    string
	// ownLayout is the layout that shard belongs to.
	ownLayout *shardmap.Layout
	// assertedLayout defines the ranges that routers assert. It is nil if the shard serves as a whole.
	assertedLayout *shardmap.Layout
	// rangeLayout is assertedLayout if a cut can reach the shard, and otherwise nil. Only then do its triggers check ranges.
	rangeLayout *shardmap.Layout
}

func newInstaller(conn *pgx.Conn, shardMap *shardmap.Map, shard string) *installer {
	i := &installer{conn: conn, shardMap: shardMap, shard: shard, ownLayout: shardMap.GetServingLayout()}
	if move := shardMap.Move; move.IsFencedByRange() || move != nil && move.Phase == shardmap.PhasePreparing {
		if i.assertedLayout = move.Target; !move.IsUnaffected(shard) {
			i.rangeLayout = move.Target
		}
		if move.Target.HasShard(shard) {
			i.ownLayout = move.Target
		}
	}
	return i
}

// InstallSchema makes the fence of shard match shardMap: by range while a move may cut
// ranges, else for the whole shard. It is idempotent, and changes nothing if the
// shard has seen a later epoch, so a deposed controller cannot undo a cut.
func InstallSchema(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	i := newInstaller(conn, shardMap, shard)
	if !i.ownLayout.HasShard(shard) {
		return fmt.Errorf("cannot install the fence: shard %s is not in a serving layout at epoch %d", shard, shardMap.Epoch)
	}
	if err := i.installObjects(ctx); err != nil {
		return fmt.Errorf("install the fence on shard %s: %w", shard, err)
	}
	return nil
}

// installObjects changes one table per transaction, so that it never holds one table's
// lock while it waits for another's. The ranges exist whenever a trigger refers to them.
func (i *installer) installObjects(ctx context.Context) error {
	if err := i.defineSchema(ctx); err != nil {
		return err
	}
	if i.assertedLayout != nil {
		if err := i.runAtEpoch(ctx, lockWholeShard, func(tx pgx.Tx) error { return i.createRanges(ctx, tx) }); err != nil {
			return err
		}
	}
	for tableIndex := range i.shardMap.Tables {
		err := i.replaceTriggers(ctx, &i.shardMap.Tables[tableIndex])
		// A table that was dropped during a move must not keep the move from ending.
		if err != nil && (i.assertedLayout != nil || postgres.GetSQLState(err) != codeUndefinedTable) {
			return err
		}
	}
	if i.assertedLayout != nil {
		return nil
	}
	return i.executeAtEpoch(ctx, lockWholeShard, fmt.Sprintf(`DELETE FROM pgrekey.range_state; DELETE FROM pgrekey.direct_write;
		DELETE FROM pgrekey.reference_change; UPDATE pgrekey.reference_position SET change_id = 0;
		UPDATE pgrekey.shard_state SET epoch = %d, range_layout_id = NULL, assigned = NULL, readable = NULL; %s; %s`,
		i.shardMap.Epoch, formatFindRange(nil), dropDetachedFunctionsSQL))
}

// runAtEpoch runs change in a transaction, unless the shard has seen a later epoch than the map's.
// lockSQL waits for the application's transactions. It comes first, because they can wait for the row of shard_state.
func (i *installer) runAtEpoch(ctx context.Context, lockSQL string, change func(pgx.Tx) error) error {
	return postgres.RunLiveDDL(ctx, i.conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, lockSQL); err != nil {
			return err
		}
		var formatVersion int
		var epoch int64
		err := tx.QueryRow(ctx, "SELECT format_version, epoch FROM pgrekey.shard_state FOR NO KEY UPDATE").Scan(&formatVersion, &epoch)
		switch {
		case err != nil:
			return err
		case formatVersion != FormatVersion:
			return newFormatError(formatVersion)
		case epoch > i.shardMap.Epoch:
			return nil
		}
		return change(tx)
	})
}

func (i *installer) executeAtEpoch(ctx context.Context, lockSQL, statements string) error {
	return i.runAtEpoch(ctx, lockSQL, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, statements)
		return err
	})
}

// createRanges replaces the range rows, unless a cut has already changed one of them.
func (i *installer) createRanges(ctx context.Context, tx pgx.Tx) error {
	var hasCut bool
	err := tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgrekey.range_state WHERE version % $1 <> $2)", stepCount, stepInstall).Scan(&hasCut)
	if err != nil || hasCut {
		return err
	}
	layout, move := i.assertedLayout, i.shardMap.Move
	assigned, serving := move.GetAssignedRanges(i.shard), move.GetOwnedRanges(i.shard)
	_, err = tx.Exec(ctx, fmt.Sprintf(`DELETE FROM pgrekey.range_state;
		UPDATE pgrekey.shard_state SET epoch = %d, range_layout_id = %d, assigned = X'%x', readable = X'%x';
		INSERT INTO pgrekey.range_state (range_index, mode, version, epoch)
		SELECT bit_index, CASE get_bit(readable, bit_index) WHEN 1 THEN 'serving' ELSE 'closed' END, %d, epoch
		FROM pgrekey.shard_state, generate_series(0, length(assigned) - 1) AS bit_index WHERE get_bit(assigned, bit_index) = 1;
		ANALYZE pgrekey.range_state; %s`,
		i.shardMap.Epoch, layout.ID, []byte(assigned), []byte(serving), computeVersion(i.shardMap.Epoch, stepInstall), formatFindRange(layout)))
	return err
}

// refuseLayout is the last statement of a function whose parameter layout_id is not the target of the shard's move.
const refuseLayout = "PERFORM pgrekey.raise_refusal('" + CodeNotOwner +
	"', pg_catalog.format('no move to layout %s is running on this shard', layout_id));"

// formatFindRange defines pgrekey.find_range(layout_id, id), the SQL equivalent of
// layout.FindRange. It raises CodeNotOwner for any other layout_id, so a statement
// that outlives its move never interprets its ranges by another move's bounds.
//
// The planner inlines it and folds the bounds into a constant. A plan then depends only on find_range, so the functions are replaced together.
func formatFindRange(layout *shardmap.Layout) string {
	var lookup string
	if layout != nil {
		lookup = fmt.Sprintf("IF layout_id = %d THEN RETURN %s; END IF;", layout.ID, fencesql.FormatBounds(layout.LowerBounds))
	}
	return fmt.Sprintf(`CREATE OR REPLACE FUNCTION pgrekey.get_range_bounds(layout_id integer) RETURNS bigint[]
		LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$ BEGIN %s RETURN NULL; END $$;
		CREATE OR REPLACE FUNCTION pgrekey.refuse_layout(layout_id integer) RETURNS integer
		LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$ BEGIN %s END $$;
		CREATE OR REPLACE FUNCTION pgrekey.find_range(layout_id integer, id bigint) RETURNS integer LANGUAGE sql STABLE PARALLEL SAFE
		RETURN CASE WHEN pgrekey.get_range_bounds(layout_id) IS NULL THEN pgrekey.refuse_layout(layout_id)
			ELSE pg_catalog.width_bucket(id, pgrekey.get_range_bounds(layout_id)) - 1 END`, lookup, refuseLayout)
}

// DeleteMisplacedRows deletes the rows that shardMap.Current assigns to other
// shards, as after a schema file has inserted the same rows on every shard.
func DeleteMisplacedRows(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	statements := "SET LOCAL session_replication_role = replica"
	for tableName := range shardMap.Current.TableKeys {
		statements += fmt.Sprintf("; DELETE FROM ONLY %s WHERE NOT %s",
			tableName, fencesql.FormatPlacementCondition(shardMap.Current, shard, tableName, ""))
	}
	if _, err := conn.Exec(ctx, statements); err != nil {
		return fmt.Errorf("delete the rows of other shards from shard %s: %w", shard, err)
	}
	return nil
}

// ReleaseClosedRanges follows the deletion of their rows. The shard then also accepts the assertions of the whole shard,
// so it must refuse the routers whose map precedes epoch: they can take the whole shard for its former ranges.
func ReleaseClosedRanges(ctx context.Context, conn *pgx.Conn, rangeLayoutID int, epoch int64) error {
	return postgres.ExecuteDurably(conn.PgConn(), func() error {
		_, err := conn.Exec(ctx, `WITH state AS (UPDATE pgrekey.shard_state SET assigned = readable, epoch = greatest(epoch, $2)
				WHERE range_layout_id = $1 RETURNING 1)
			DELETE FROM pgrekey.range_state WHERE mode = 'closed' AND EXISTS (SELECT FROM state)`, rangeLayoutID, epoch)
		return err
	})
}

// HasClosedRanges reports whether the shard of conn follows a range.
func HasClosedRanges(ctx context.Context, conn *pgx.Conn) (hasClosedRanges bool, err error) {
	err = conn.QueryRow(ctx, "SELECT readable IS DISTINCT FROM assigned FROM pgrekey.shard_state").Scan(&hasClosedRanges)
	return hasClosedRanges, err
}
