package preflight

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// checkSnapshotAges refuses a source whose tables without a key cannot be copied within its MaxSnapshotAge.
// The throttle guarantees only its minimum rate.
func (r *report) checkSnapshotAges(sources []SourceCost, throttle shardmap.Throttle) {
	rate := min(sourceBytesPerSecond, float64(throttle.MinRate), float64(throttle.MaxRate))
	for _, source := range sources {
		if age := source.KeylessBytes / rate * source.TransactionsPerSecond; age > source.MaxSnapshotAge {
			r.addProblem(fmt.Sprintf("on %s: the copy of %s in tables without a primary key would hold one snapshot for %.0f transactions, "+
				"but may for %.0f", source.Shard, formatBytes(source.KeylessBytes), age, source.MaxSnapshotAge),
				fmt.Sprintf("give the tables primary keys, or raise the minimum rate of `pgrekey reshard throttle` above %s/s",
					formatBytes(rate*age/source.MaxSnapshotAge)))
		}
	}
}
