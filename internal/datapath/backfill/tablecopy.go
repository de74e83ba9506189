package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

const (
	// A chunk gives each destination about batchBytes, within the bounds. A large batch
	// becomes a burst of WAL that the application's commits queue behind.
	batchBytes                   = 256 << 10
	minChunkBytes, maxChunkBytes = 1 << 20, 16 << 20
	// oversizedChunkBytes is the size from which a chunk is read again in parts, unless it is one row.
	oversizedChunkBytes = 2 * maxChunkBytes
	// destinationBudgetBytes bounds the rows that all sources together have in flight to one destination, which holds them in memory.
	destinationBudgetBytes = 24 << 20
	blockBytes             = 8192
)

// tableCopy is the backfill of one table.
type tableCopy struct {
	copier   *Copier
	table    *change.Table
	fileNode uint32
	planner  *chunkPlanner
	// schedule is shared by the copies of all tables.
	schedule *readSchedule
}

func (c *tableCopy) planChunks(ctx context.Context, session *bulkread.Session) error {
	storage, err := session.ReadStorage(ctx, c.table.QuotedName)
	if err != nil {
		return err
	}
	c.fileNode = storage.FileNode
	destinationCount := len(c.copier.destinations)
	c.planner = &chunkPlanner{
		targetBytes: min(max(batchBytes*int64(destinationCount), minChunkBytes), maxChunkBytes),
		blockCount:  storage.BlockCount, diskBytes: storage.DiskBytes, bytesPerBlock: storage.DiskBytes / max(storage.BlockCount, 1),
		loaded: slices.Repeat([][]*shufflepb.BlockInterval{allBlocks}, destinationCount),
	}
	return nil
}

// addDestination makes the later chunks include the blocks that the destination at peerIndex lacks according to state.
func (c *tableCopy) addDestination(peerIndex int, state *shufflepb.StreamState) error {
	if state.HasLoadedTable(c.table.Index) {
		return nil
	}
	progress := state.GetTables()[int32(c.table.Index)] //nolint:gosec // A table index is small.
	if progress != nil && progress.GetFileNode() != c.fileNode {
		return bulkread.ErrRewritten
	}
	c.planner.setLoaded(peerIndex, progress.GetLoadedBlocks())
	return nil
}

// skipLaterBlocks records the blocks after the end of the table as loaded. The stream has every
// row that is written there, and a copy from later snapshots might never catch up with them.
func (c *tableCopy) skipLaterBlocks() {
	for peerIndex := range c.copier.destinations {
		for _, blocks := range c.planner.listLaterBlocks(peerIndex) {
			c.copier.submitDelivery(c.copier.destinations[peerIndex], delivery{request: c.createRequest(blocks, rowBatch{})})
		}
	}
}

func (c *tableCopy) copyChunks(ctx context.Context, session *bulkread.Session) error {
	for exists := true; exists; {
		err := c.schedule.runInSlot(ctx, func() error {
			if err := c.copier.Pacer.WaitUntilResumed(ctx); err != nil {
				return err
			}
			var next chunk
			if next, exists = c.planner.takeChunk(); !exists {
				return nil
			}
			blocks := bulkread.Chunk{Relation: c.table.QuotedName, FileNode: c.fileNode, FirstBlock: next.firstBlock, EndBlock: next.endBlock}
			return bulkread.SplitUntilRead(blocks, func(blocks bulkread.Chunk) error {
				return c.copyBlocks(ctx, session, blocks, next.isNeeded)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// copyChunk reads the chunk of splitter and starts its deliveries.
func (c *tableCopy) copyChunk(ctx context.Context, session *bulkread.Session, splitter *rowSplitter) error {
	budget, chunkBytes := c.copier.Budget.memory, c.planner.targetBytes
	if err := c.copier.acquireMemory(ctx, chunkBytes); err != nil {
		return err
	}
	selectList := formatSelectList(c.table, c.copier.generationState.Load().GetStartTransactionId())
	err := session.ReadChunk(ctx, resolveItems(splitter.blocks), selectList, splitter.addRow)
	c.copier.ReadBytes.Add(splitter.byteCount)
	c.planner.recordSize(splitter.blocks.CountBlocks(), splitter.byteCount)
	if err == nil && splitter.isOversized() {
		err = bulkread.ErrChunkTooLarge
	} else if errors.Is(err, bulkread.ErrChunkTooLarge) { // It timed out, so later chunks should be shorter too.
		c.planner.recordSize(splitter.blocks.CountBlocks(), 2*chunkBytes)
	}
	if err != nil {
		budget.Release(chunkBytes)
		return err
	}
	if splitter.byteCount > 2*chunkBytes { // Waiting with a part of the budget could deadlock.
		budget.Release(chunkBytes)
		chunkBytes = min(splitter.byteCount, c.copier.Budget.memoryBytes)
		if err := c.copier.acquireMemory(ctx, chunkBytes); err != nil {
			return err
		}
	}
	return c.deliverBatches(ctx, splitter, chunkBytes)
}

// deliverBatches starts the deliveries of a chunk at the permitted rate. It takes
// over the chunk's chunkBytes of the budget, of which each delivery returns its share.
func (c *tableCopy) deliverBatches(ctx context.Context, splitter *rowSplitter, chunkBytes int64) error {
	budget, unusedBytes := c.copier.Budget.memory, chunkBytes
	defer func() { budget.Release(unusedBytes) }()
	c.schedule.deliveryMutex.Lock()
	defer c.schedule.deliveryMutex.Unlock()
	for peerIndex, d := range c.copier.destinations {
		d.recentBytes = recentBytesDecay*d.recentBytes + float64(splitter.batches[peerIndex].byteCount)
	}
	for peerIndex, batch := range splitter.batches {
		if !splitter.isNeeded[peerIndex] {
			continue
		}
		d, request := c.copier.destinations[peerIndex], c.createRequest(getInterval(splitter.blocks), batch)
		isSpilled, err := c.copier.spillOrWait(ctx, d, request)
		if err != nil {
			return err
		}
		// Spilled rows load the host twice, so they are paced here and when they are sent.
		if err := c.copier.Pacer.WaitForBytes(ctx, batch.byteCount); err != nil {
			return err
		}
		if !isSpilled {
			share := min(unusedBytes, requestOverheadBytes+int64(batch.byteCount)*chunkBytes/max(splitter.byteCount, chunkBytes))
			unusedBytes -= share
			c.copier.submitDelivery(d, delivery{request: request, pooledRows: batch.rows, budgetBytes: share})
		}
		c.copier.batchTime.Store(new(time.Now()))
	}
	return nil
}

func (c *tableCopy) createRequest(blocks *shufflepb.BlockInterval, batch rowBatch) *shufflepb.LoadRowsRequest {
	return &shufflepb.LoadRowsRequest{
		TableIndex: int32(c.table.Index), FileNode: c.fileNode, //nolint:gosec // A table index is small.
		Blocks: blocks, Rows: batch.rows, RecentRows: batch.recentRows,
	}
}
