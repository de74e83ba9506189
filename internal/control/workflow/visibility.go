package workflow

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
)

// preparedTimeout is how long a frozen cut waits for the prepared transactions of a follower.
const preparedTimeout = cutover.Deadline / 4

// waitForPreparedOnFollowers follows the freeze of the pending cut. Its ranges can have the committed part of a
// transaction that is still prepared on a follower, where a statement on that shard alone would see only that part.
func (d *driver) waitForPreparedOnFollowers(ctx context.Context, shardMap *shardmap.Map) error {
	_, followers := shardMap.ListOwnersAndFollowers(shardMap.Move.Cut.Ranges, shardMap.Move.Cut.IsRollback)
	return d.runOnPrimaries(ctx, followers, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		_, err := conn.Exec(ctx, visibility.FormatPreparedWait(preparedTimeout))
		return err
	})
}
