package memory_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/memory"
)

func TestBudget_Acquire(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		budget := memory.NewBudget(1280, time.Minute)
		require.ErrorIs(t, budget.Acquire(t.Context(), 1121, 0), memory.ErrTooLarge)
		require.NoError(t, budget.Acquire(t.Context(), 560, 0))
		require.NoError(t, budget.Acquire(t.Context(), 560, 0))
		require.NoError(t, budget.Acquire(t.Context(), 10, 0), "a small holder uses the reserve")
		require.ErrorIs(t, budget.Acquire(t.Context(), 11, 0), memory.ErrExhausted)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, budget.Acquire(canceled, 11, 0), context.Canceled)

		// Both holders need more. The second would close a cycle, and fails without waiting.
		result, startTime := make(chan error), time.Now()
		go func() { result <- budget.Acquire(t.Context(), 100, 560) }()
		synctest.Wait()
		require.ErrorIs(t, budget.Acquire(t.Context(), 100, 560), memory.ErrExhausted)
		budget.Release(560)
		require.NoError(t, <-result)
		require.Zero(t, time.Since(startTime))

		budget.Release(670)
		require.NoError(t, budget.Retain(960))
		require.ErrorIs(t, budget.Retain(1), memory.ErrExhausted)
	})
}

func TestBudget_ServesAccountsWithPriorityFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unitBytes = 1 << 20
		budget := memory.NewBudget(8*unitBytes, time.Minute)
		require.NoError(t, budget.Acquire(t.Context(), 7*unitBytes, 0))
		hasPriorityWaiter := budget.WatchPriorityWaiters()
		results := make(chan bool)
		for _, hasPriority := range []bool{false, true} {
			require.False(t, isClosed(hasPriorityWaiter))
			go func() {
				account := memory.Account{Budget: budget, HasPriority: func() bool { return hasPriority }}
				assert.NoError(t, account.Reserve(t.Context(), &memory.Reservation{}, 2*unitBytes))
				results <- hasPriority
			}()
			synctest.Wait()
		}
		require.True(t, isClosed(hasPriorityWaiter))

		time.Sleep(time.Second)
		budget.Release(2 * unitBytes)
		require.True(t, <-results)
		require.False(t, isClosed(budget.WatchPriorityWaiters()))
		budget.Release(2 * unitBytes)
		require.False(t, <-results)
	})
}

func TestBudget_RequestThatFitsOvertakesStalledPriorityWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unitBytes = 1 << 20
		budget := memory.NewBudget(8*unitBytes, time.Minute)
		require.NoError(t, budget.Acquire(t.Context(), 5*unitBytes, 0))
		result := make(chan error)
		go func() {
			account := memory.Account{Budget: budget, HasPriority: func() bool { return true }}
			result <- account.Reserve(t.Context(), &memory.Reservation{}, 4*unitBytes)
		}()
		synctest.Wait()

		startTime := time.Now()
		require.NoError(t, budget.Acquire(t.Context(), unitBytes, 0))
		require.Equal(t, 250*time.Millisecond, time.Since(startTime))
		budget.Release(5 * unitBytes)
		require.NoError(t, <-result)
	})
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
