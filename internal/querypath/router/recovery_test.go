package router

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// newIncompleteRouter returns a router without a view and a pool, whose use panics.
func newIncompleteRouter() (_ *router, log *bytes.Buffer) {
	log = &bytes.Buffer{}
	return &router{Options: Options{Logger: slog.New(slog.NewTextHandler(log, nil)), BatchesEveryRead: true}}, log
}

func TestReadBatch_ReleasesItsMembersAfterPanic(t *testing.T) {
	t.Parallel()
	r, log := newIncompleteRouter()
	queue := &readQueue{}
	joined, index := queue.admitRead(&shardConnector{router: r, request: &requestControl{routerCtx: t.Context()}}, batchMember{})
	<-joined.finished
	require.False(t, joined.members[index].isAnswered)
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.openBatch == nil && queue.readCount == 0 && queue.roundTripCount == 0
	}, time.Minute, time.Millisecond)
	require.Contains(t, log.String(), "read batch panicked")
}

func TestWarmUp_SurvivesPanic(t *testing.T) {
	t.Parallel()
	r, log := newIncompleteRouter()
	layout := &shardmap.Layout{Shards: []string{"shard1_0"}}
	r.warmUpSamples(t.Context(), &shardmap.Map{}, layout, []*statementSample{{}})
	r.warmUpLayout(t.Context(), layout, map[pool.Request][]pool.WarmUpStep{{}: nil})
	require.Equal(t, 2, bytes.Count(log.Bytes(), []byte("warm-up panicked")))
}
