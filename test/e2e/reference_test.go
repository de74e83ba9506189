package e2e_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// Two clients write a reference table without a pause, so every phase and both verifications meet a running write.
func TestMove_ReferenceWritesInEveryPhase(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeNarrow)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	type result struct {
		writeCount int
		err        error
	}
	results := make(chan result, 2)
	for routerIndex := range cap(results) {
		conn := f.connectRouter(routerIndex)
		go func() {
			var finished result
			for ; finished.err == nil && timeutil.Sleep(ctx, 10*time.Millisecond) == nil; finished.writeCount++ {
				_, finished.err = conn.Exec(f.ctx, `INSERT INTO currencies VALUES (gen_random_uuid()::text, clock_timestamp()::text);
					UPDATE currencies SET name = random()::text WHERE code = 'EUR'`)
			}
			results <- finished
		}()
	}
	f.runScript("run; retire --yes")
	cancel()
	expectedRowCount := 4
	for range cap(results) {
		finished := <-results
		require.NoError(t, finished.err)
		expectedRowCount += finished.writeCount
	}
	primaries := f.connectPrimaries(tempcluster.LayoutCurrent)
	require.Equal(t, []int{expectedRowCount, expectedRowCount, expectedRowCount},
		queryColumn[int](f, primaries, "SELECT count(*) FROM public.currencies"))
	digests := queryColumn[string](f, primaries, "SELECT md5(string_agg(currencies::text, ',' ORDER BY code)) FROM public.currencies")
	require.Equal(t, []string{digests[0], digests[0], digests[0]}, digests)
}
