package pool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func isGranted(granted chan struct{}) bool {
	select {
	case <-granted:
		return true
	default:
		return granted == nil
	}
}

func TestAdmission_ServesTenantsRoundRobin(t *testing.T) {
	t.Parallel()
	a, heavy, light := newAdmission(2), slot{tenant: 1}, slot{tenant: 2}
	require.Nil(t, a.requestSlot(slot{}, 0))
	require.Nil(t, a.requestSlot(heavy, 0))
	second, third, lightRequest := a.requestSlot(heavy, 0), a.requestSlot(heavy, 0), a.requestSlot(light, 0)
	a.releaseSlot(heavy)
	require.True(t, isGranted(second))
	a.releaseSlot(heavy)
	require.True(t, isGranted(lightRequest))
	require.False(t, isGranted(third))
}

func TestAdmission_ServesSharedRequestsFirstWithinTheirLimit(t *testing.T) {
	t.Parallel()
	a, shared := newAdmission(minTenantSlotCount+1), slot{tenant: 1, isShared: true}
	for range a.limit {
		require.Nil(t, a.requestSlot(slot{}, 0))
	}
	earlier := a.requestSlot(slot{tenant: 2}, 0)
	for index := range a.limit {
		later := a.requestSlot(shared, 0)
		a.releaseSlot(slot{})
		require.Equal(t, index < minTenantSlotCount, isGranted(later))
		require.Equal(t, index == minTenantSlotCount, isGranted(earlier))
	}
}

// After any history the limits hold, no tenant has every slot, and no admissible request waits.
func TestAdmission_Invariants(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		type request struct {
			slot    slot
			granted chan struct{}
		}
		a := newAdmission(rapid.IntRange(minTenantSlotCount+1, 12).Draw(t, "limit"))
		var requests []request
		for range 200 {
			if index := rapid.IntRange(-30, len(requests)-1).Draw(t, "index"); index < 0 {
				requested := slot{tenant: rapid.Uint64Range(0, 3).Draw(t, "tenant"), mayHoldLocks: rapid.Bool().Draw(t, "mayHoldLocks")}
				requests = append(requests, request{requested, a.requestSlot(requested, 0)})
			} else {
				if ended := requests[index]; ended.granted == nil {
					a.releaseSlot(ended.slot)
				} else {
					a.cancelRequest(ended.slot, ended.granted)
				}
				requests = slices.Delete(requests, index, index+1)
			}
			grantedCount := 0
			for _, open := range requests {
				if isGranted(open.granted) {
					grantedCount++
				} else {
					require.False(t, a.isAdmissible(open.slot))
				}
				require.True(t, open.slot.tenant == 0 || a.tenants.counts[open.slot.tenant] < a.limit)
			}
			require.Equal(t, grantedCount, a.usedCount)
			require.LessOrEqual(t, a.usedCount, a.limit)
			require.LessOrEqual(t, a.lockingCount, a.limit-countReserveSlots(a.limit))
		}
	})
}
