package backfill

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

func createDelivery(tableIndex int32, rowBytes int) delivery {
	rows := appendPooled(nil, bytes.Repeat([]byte{byte(tableIndex)}, rowBytes)) //nolint:gosec // Any byte identifies the table well enough.
	return delivery{request: &shufflepb.LoadRowsRequest{TableIndex: tableIndex, Rows: rows}, pooledRows: rows, budgetBytes: 1}
}

func TestRequestMerger_CallsFollowTheBytesAndNotTheTables(t *testing.T) {
	const tableCount, rowBytes = 2000, 10
	var merger requestMerger
	var calls []delivery
	for tableIndex := range int32(tableCount) {
		if next, isDue := merger.addDelivery(createDelivery(tableIndex, rowBytes)); isDue {
			calls = append(calls, next)
		}
	}
	last, exists := merger.takeDelivery()
	require.True(t, exists)
	require.True(t, merger.isEmpty())
	calls = append(calls, last)
	require.LessOrEqual(t, len(calls), tableCount*(rowBytes+requestOverheadBytes)/minCallBytes)

	var nextIndex int32
	for _, next := range calls {
		require.Nil(t, next.pooledRows)
		require.Len(t, next.request.ListParts(), int(next.budgetBytes))
		for _, part := range next.request.ListParts() {
			require.Equal(t, nextIndex, part.GetTableIndex())
			require.Equal(t, createDelivery(nextIndex, rowBytes).request.GetRows(), part.GetRows())
			nextIndex++
		}
	}
	require.EqualValues(t, tableCount, nextIndex)
}

func TestRequestMerger_DoesNotDelayALargeRequest(t *testing.T) {
	var merger requestMerger
	large := createDelivery(0, minCallBytes)
	next, isDue := merger.addDelivery(large)
	require.True(t, isDue)
	require.Same(t, large.request, next.request)
	require.True(t, merger.isEmpty())
}
