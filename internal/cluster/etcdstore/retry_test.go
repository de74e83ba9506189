package etcdstore

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

func TestCallWithRetry_AcceptsTheLateAnswerOfTheFirstAttempt(t *testing.T) {
	t.Parallel()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"unix://" + t.TempDir() + "/absent"}, Logger: zap.NewNop()})
	require.NoError(t, err)
	store := &Store{clients: []*clientv3.Client{client}}
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var attemptCount atomic.Int32
	attemptNumber, err := callWithRetry(ctx, store, func(ctx context.Context, _ *clientv3.Client) (int32, error) {
		number := attemptCount.Add(1)
		for number > 1 || attemptCount.Load() < 3 { // The first attempt answers once two more have started, which never do.
			if err := timeutil.Sleep(ctx, time.Millisecond); err != nil {
				return 0, err
			}
		}
		return number, nil
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, attemptNumber)
}
