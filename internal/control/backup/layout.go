package backup

import (
	"context"
	"os"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A shard's name determines its WAL file names. So a restored cluster must not reuse the layout ID of a move that followed its point.

const (
	// maxUnarchivedLayoutCount is the number of consecutive layouts without archived WAL, as those of attached shards, that ends the search.
	maxUnarchivedLayoutCount = 8
	// probePath is where PostgreSQL itself restores a history file.
	probePath = "pg_wal/RECOVERYHISTORY"
)

// findLastArchivedLayout returns the highest layout ID of Point, or of a later layout whose first shard has archived its first history file.
// RestoreCommand runs in the data directory of instance, which is stopped.
func (r *Recovery) findLastArchivedLayout(ctx context.Context, instance *postgres.Instance) (lastLayoutID int, err error) {
	for _, point := range r.Point.Shards {
		layoutID, _ := shardmap.ParseLayoutID(point.Shard)
		lastLayoutID = max(lastLayoutID, layoutID)
	}
	for layoutID := lastLayoutID + 1; layoutID <= lastLayoutID+maxUnarchivedLayoutCount; layoutID++ {
		shards, err := (&shardmap.State{}).ChooseShardNames(layoutID, 1)
		if err != nil {
			return 0, err
		}
		fileName := physical.FormatHistoryName(replicastep.ComputeFirstTimeline(shards[0]))
		script := strings.NewReplacer("%%", "%", "%f", fileName, "%p", probePath, "%r", strings.Repeat("0", 24)).Replace(r.RestoreCommand)
		if _, err := instance.RunScript(ctx, shards[0], script); err == nil && fileutil.IsPresent(instance.GetDataPath(probePath)) {
			lastLayoutID = layoutID
		}
		if err := os.RemoveAll(instance.GetDataPath(probePath)); err != nil {
			return 0, err
		}
	}
	return lastLayoutID, ctx.Err()
}
