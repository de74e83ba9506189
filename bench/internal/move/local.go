package move

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/test/peer"
)

func (o *options) runLocally(ctx context.Context) error {
	if slices.Contains(o.scripts, peer.Name) {
		settings := peer.FormatUpArguments(o.local.Dataset.ShardCount, o.targetShardCount)
		o.local.Cluster.ExtraArguments = slices.Concat(settings, o.local.Cluster.ExtraArguments)
	}
	result, err := experiment.RunLocally(ctx, o.local, o.config)
	for _, move := range result.Moves {
		if len(move.BalanceAfter.RowCounts) > 0 { // It is computed after ObserveMove.
			fmt.Printf("Balance: %s; the plan expected %.2fx the mean writes\n", move.BalanceAfter, move.Prediction.WriteRatio)
		}
	}
	return errors.Join(err, o.reportResult(result, result))
}
