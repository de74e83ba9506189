package throttle_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/throttle"
)

func TestWindow_ReserveBytes(t *testing.T) {
	t.Parallel()
	t.Run("bounds the WAL backlog and keeps a slow standby busy", func(t *testing.T) {
		t.Parallel()
		for _, stepBytes := range []int64{256 << 10, 7 << 20, throttle.WindowBytes / 2} {
			synctest.Test(t, func(t *testing.T) {
				const readRate, standbyRate, totalBytes = 200e6, 40e6, 4e9
				startTime := time.Now()
				var writtenBytes atomic.Int64
				getBacklogBytes := func() float64 { return float64(writtenBytes.Load()) - time.Since(startTime).Seconds()*standbyRate }
				window := throttle.NewWindow(func() { time.Sleep(time.Duration(getBacklogBytes() / standbyRate * float64(time.Second))) })
				for writtenBytes.Load() < totalBytes {
					writtenBytes.Add(stepBytes)
					require.NoError(t, window.ReserveBytes(t.Context(), stepBytes))
					require.LessOrEqual(t, getBacklogBytes(), float64(throttle.WindowBytes))
					time.Sleep(time.Duration(float64(stepBytes) / readRate * float64(time.Second)))
				}
				require.InEpsilon(t, totalBytes/standbyRate, time.Since(startTime).Seconds(), 0.05)
				time.Sleep(time.Minute) // The last commits end.
			})
		}
	})
	t.Run("admits any amount while commits return, and ends with its context when they do not", func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			commits := make(chan struct{})
			window := throttle.NewWindow(func() { <-commits })
			defer close(commits)
			for range 2 {
				require.NoError(t, window.ReserveBytes(t.Context(), 10*throttle.WindowBytes))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			require.ErrorIs(t, window.ReserveBytes(ctx, 1), context.DeadlineExceeded)
			commits <- struct{}{}
			require.NoError(t, window.ReserveBytes(t.Context(), 1))
		})
	})
}
