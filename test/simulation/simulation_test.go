package simulation_test

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/test/simulation"
)

const shortSeedCount = 12

var (
	firstSeed     = flag.Uint64("first-seed", 1, "the first seed")
	seedCount     = flag.Uint64("seeds", 2000, "the number of seeds")
	workerCount   = flag.Int("workers", min(runtime.GOMAXPROCS(0), 4), "the number of seeds that run at a time")
	oldShardCount = flag.Int("old-shards", 2, "the number of old shards")
	newShardCount = flag.Int("new-shards", 3, "the number of new shards")
)

func runSeed(t *testing.T, seed uint64) (result simulation.Result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		result = simulation.Run(t.Context(), simulation.Config{Seed: seed, OldShardCount: *oldShardCount, NewShardCount: *newShardCount})
	})
	return result
}

func TestRun_KeepsThePromises(t *testing.T) {
	t.Parallel()
	count := *seedCount
	if testing.Short() {
		count = shortSeedCount
	}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(*workerCount)
	maxWaits := map[time.Duration]time.Duration{}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		workers.Go(func() error {
			t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
				result := runSeed(t, seed)
				if result.Violation != "" {
					t.Fatalf("%s\nrepeat it with -first-seed %d -seeds 1", strings.Join(result.Trace, "\n"), seed)
				}
				require.Positive(t, result.TransferCount)
				mutex.Lock()
				defer mutex.Unlock()
				for limit, wait := range result.MaxWaits {
					maxWaits[limit] = max(maxWaits[limit], wait)
				}
			})
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	t.Log("the longest wait under each limit:", maxWaits)
}

func TestRun_DependsOnlyOnTheSeed(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+min(*seedCount, shortSeedCount); seed++ {
		require.Equal(t, runSeed(t, seed), runSeed(t, seed), "seed %d", seed)
	}
}
