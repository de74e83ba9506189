package fence

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/maprestore"
)

// ReadState returns the shard's fence. It must follow mapcopy.RevokeEpochs, after which no cut changes the result.
func ReadState(ctx context.Context, conn *pgx.Conn) (maprestore.Fence, error) {
	state := maprestore.Fence{Ranges: map[int]maprestore.Range{}}
	err := conn.QueryRow(ctx, "SELECT coalesce(range_layout_id, 0), version FROM pgrekey.shard_state, pgrekey.schema_state").
		Scan(&state.RangeLayoutID, &state.SchemaVersion)
	if err != nil {
		return state, err
	}
	var rangeIndex int
	var current maprestore.Range
	rows, _ := conn.Query(ctx, `SELECT range_index, mode = 'serving', mode = 'closed', CASE version % $1 WHEN $2 THEN 0 ELSE version / $1 END
		FROM pgrekey.range_state`, stepCount, stepInstall)
	_, err = pgx.ForEachRow(rows, []any{&rangeIndex, &current.IsServing, &current.IsClosed, &current.CutID}, func() error {
		state.Ranges[rangeIndex] = current
		return nil
	})
	return state, err
}
