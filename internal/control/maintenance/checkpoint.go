package maintenance

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// shortCheckpointDuration is a quarter of the time that a switchover allows for the shutdown.
const shortCheckpointDuration = 100 * time.Millisecond

// writeDirtyPages leaves little for the checkpoint of the primary's shutdown. Each checkpoint
// writes the pages that changed during the previous one, so it is repeated while that makes it shorter.
func (o *Operator) writeDirtyPages(ctx context.Context, group *shardmap.Group) error {
	for previous := time.Duration(0); ; {
		startTime := time.Now()
		_, err := queryColumn[any](ctx, o, group.Name, group.GetPrimary(), "CHECKPOINT")
		duration := time.Since(startTime)
		if err != nil || duration < shortCheckpointDuration || previous != 0 && duration > previous*3/4 {
			return err
		}
		previous = duration
	}
}
