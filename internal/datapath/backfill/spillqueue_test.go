package backfill

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

func createSpillQueue(t *testing.T, spareDiskBytes int64) *spillQueue {
	t.Helper()
	q := &spillQueue{budget: NewBudget(0, t.TempDir())}
	q.budget.SetSpareDiskBytes(spareDiskBytes)
	t.Cleanup(q.discardRequests)
	return q
}

func createLoadRequest(index, rowBytes int) *shufflepb.LoadRowsRequest {
	return &shufflepb.LoadRowsRequest{
		TableIndex: 1, FileNode: 7, Blocks: &shufflepb.BlockInterval{First: int64(index), End: int64(index) + 1},
		Rows: bytes.Repeat([]byte{byte(index)}, rowBytes), RecentRows: [][]byte{{1, byte(index)}},
	}
}

func admitRecord(int64) error { return nil }

func TestSpillQueue_ReturnsRequestsInOrder(t *testing.T) {
	t.Parallel()
	q, sizes := createSpillQueue(t, 1<<40), []int{0, 100, spillFileBytes, 5, 1 << 20}
	for range 2 {
		for index, rowBytes := range sizes {
			_, err := q.pushRequest(createLoadRequest(index, rowBytes))
			require.NoError(t, err)
		}
		require.Len(t, q.files, 2)
		entries, err := os.ReadDir(q.budget.spillDirectory)
		require.NoError(t, err)
		require.Empty(t, entries, "a crash must leave no file")
		for index, rowBytes := range sizes {
			request, err := q.popRequest(admitRecord)
			require.NoError(t, err)
			require.True(t, proto.Equal(createLoadRequest(index, rowBytes), request), "request %d", index)
		}
		require.Zero(t, q.budget.spillFileBytes.Load())
	}
}

func TestSpillQueue_RefusesCorruptRecords(t *testing.T) {
	t.Parallel()
	for offset := range int64(spillHeaderBytes + 50) {
		q := createSpillQueue(t, 1<<40)
		_, err := q.pushRequest(createLoadRequest(1, 50))
		require.NoError(t, err)
		var stored [1]byte
		_, err = q.files[0].ReadAt(stored[:], offset)
		require.NoError(t, err)
		_, err = q.files[0].WriteAt([]byte{stored[0] ^ 2}, offset)
		require.NoError(t, err)
		_, err = q.popRequest(admitRecord)
		require.Error(t, err, "offset %d", offset)
	}
}

func TestSpillQueue_LimitsDiskSpace(t *testing.T) {
	t.Parallel()
	q := createSpillQueue(t, 1500)
	_, err := q.pushRequest(createLoadRequest(0, 1000))
	require.NoError(t, err)
	_, err = q.pushRequest(createLoadRequest(1, 1000))
	require.ErrorIs(t, err, errNoSpillSpace)
	q.discardRequests()
	require.Zero(t, q.budget.spillFileBytes.Load())
	_, err = q.pushRequest(createLoadRequest(1, 1000))
	require.ErrorIs(t, err, os.ErrClosed)
}
