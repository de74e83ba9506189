package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var writerSlot, holderSlot = slot{mayHoldLocks: true}, slot{mayHoldLocks: true, isHolder: true}

// newSaturatedAdmission returns an admission whose 7 slots for writers and whose headroom of 1 are in use, holderCount of them by holders.
func newSaturatedAdmission(t *testing.T, holderCount int) *admission {
	a := newAdmission(8)
	for range 8 - holderCount {
		require.Nil(t, a.requestSlot(writerSlot, 0))
	}
	for range holderCount {
		require.Nil(t, a.requestSlot(holderSlot, 0))
	}
	return a
}

func TestAdmission_StalledHoldersExceedTheLimitOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newSaturatedAdmission(t, 1)
		writer, younger, older := a.requestSlot(writerSlot, 0), a.requestSlot(holderSlot, 0), a.requestSlot(holderSlot, time.Second)
		require.Nil(t, a.requestSlot(slot{}, 0), "the reserve for reads")

		startTime := time.Now()
		<-older
		require.Equal(t, overdraftDelay, time.Since(startTime))
		require.False(t, isGranted(younger))
		<-younger
		require.Equal(t, 3*overdraftDelay, time.Since(startTime))

		a.releaseSlot(slot{})
		for range 3 {
			a.releaseSlot(holderSlot)
			require.False(t, isGranted(writer), "the excess is returned first")
		}
		a.releaseSlot(writerSlot)
		require.True(t, isGranted(writer))
	})
}

func TestAdmission_CanceledHolderTakesNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newSaturatedAdmission(t, 1)
		a.cancelRequest(holderSlot, a.requestSlot(holderSlot, 0))
		time.Sleep(time.Minute)
		usedCount, _ := a.countSlots(0)
		require.Equal(t, 8, usedCount)
	})
}

func TestAdmission_HoldersDoNotStarveOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newSaturatedAdmission(t, 8)
		writer := a.requestSlot(writerSlot, 0)
		time.Sleep(2 * maxOvertakingDuration)
		<-a.requestSlot(holderSlot, time.Minute)
		require.False(t, isGranted(writer), "the holder began earlier")
		<-a.requestSlot(holderSlot, 0)
		require.True(t, isGranted(writer))
	})
}

func TestAdmission_ReadingHoldersDoNotStarveOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, readingHolder := newAdmission(8), slot{isHolder: true}
		for range 9 {
			require.Nil(t, a.requestSlot(readingHolder, 0))
		}
		writer, reader := a.requestSlot(writerSlot, 0), a.requestSlot(slot{}, 0)
		time.Sleep(2 * maxOvertakingDuration)
		require.False(t, isGranted(writer) || isGranted(reader))
		<-a.requestSlot(readingHolder, 0)
		synctest.Wait()
		require.True(t, isGranted(writer) && isGranted(reader))
	})
}

func TestAdmission_FurthestHolderDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, furthest := newSaturatedAdmission(t, 1), slot{mayHoldLocks: true, isHolder: true, stepCount: 2}
		older := a.requestSlot(holderSlot, time.Second)
		require.Nil(t, a.requestSlot(furthest, 0))
		next := a.requestSlot(furthest, 0)
		require.False(t, isGranted(next))
		a.releaseSlot(furthest)
		require.True(t, isGranted(next))
		<-older
	})
}

func TestAdmission_HoldersOfOneTenantLeaveSlotsForOtherTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, heavy := newAdmission(8), newSlot(&Request{Tenant: 1, MayHoldLocks: true, IsHolder: true})
		for range 12 {
			if granted := a.requestSlot(heavy, 0); granted != nil {
				<-granted
			}
		}
		first, second, third := slot{tenant: 2, mayHoldLocks: true}, slot{tenant: 3, mayHoldLocks: true}, slot{tenant: 4, mayHoldLocks: true}
		require.Nil(t, a.requestSlot(first, 0))
		require.Nil(t, a.requestSlot(second, 0))
		granted := a.requestSlot(third, 0)
		require.False(t, isGranted(granted), "the other tenants have twice the reserve")
		a.releaseSlot(first)
		require.True(t, isGranted(granted))
	})
}

func TestAdmission_HolderThatMakesItsTenantHeavyAdmitsQueuedRequest(t *testing.T) {
	for name, stepCount := range map[string]int{"at once": 1, "after overdraftDelay": 0} {
		synctest.Test(t, func(t *testing.T) {
			a, request := newAdmission(minTenantSlotCount), Request{Tenant: 1, MayHoldLocks: true, IsHolder: true}
			for range minTenantSlotCount {
				require.Nil(t, a.requestSlot(newSlot(&request), 0))
			}
			granted := a.requestSlot(slot{tenant: 2, mayHoldLocks: true}, 0)
			require.False(t, isGranted(granted), name)
			request.StepCount = stepCount
			a.requestSlot(newSlot(&request), 0)
			time.Sleep(2 * overdraftDelay)
			require.True(t, isGranted(granted), name)
		})
	}
}
