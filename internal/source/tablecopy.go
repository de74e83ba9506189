package source

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

const (
	// A chunk gives each destination about pieceBytes, within the bounds. A large piece becomes a burst of WAL that the application's commits queue behind.
	pieceBytes                   = 256 << 10
	minChunkBytes, maxChunkBytes = 1 << 20, 16 << 20
	// oversizedChunkBytes is the size from which a chunk of several blocks is read again in halves.
	oversizedChunkBytes = 2 * maxChunkBytes
	// destinationBudgetBytes bounds the rows that all sources together have in flight to one destination, which holds them in memory.
	destinationBudgetBytes = 24 << 20
	blockBytes             = 8192
)

// tableCopy is the backfill of one table.
type tableCopy struct {
	reader   *Reader
	snapshot *snapshot
	table    *change.Table
	fileNode uint32
	// ranges has the ranges that the source owned when the generation began.
	ranges  shardmap.RangeSet
	planner *chunkPlanner
	// schedule is shared by the copies of all tables.
	schedule *readSchedule
}

func (c *tableCopy) planChunks(ctx context.Context, states []*shufflepb.StreamState) error {
	conn := c.snapshot.conns[0]
	// The lock keeps the table from being rewritten for the rest of the copy.
	if _, err := conn.Exec(ctx, "LOCK TABLE ONLY "+c.table.QuotedName+" IN ACCESS SHARE MODE"); err != nil {
		return err
	}
	c.planner = &chunkPlanner{targetBytes: min(max(pieceBytes*int64(len(states)), minChunkBytes), maxChunkBytes)}
	storage, err := postgres.ReadTableStorage(ctx, conn, c.table.QuotedName)
	if err != nil {
		return err
	}
	if storage.IsNewerThanSnapshot {
		return fmt.Errorf("%w: the table was rewritten after the snapshot", errGap)
	}
	c.fileNode, c.planner.blockCount, c.planner.diskBytes = storage.FileNode, storage.BlockCount, storage.DiskBytes
	c.planner.bytesPerBlock = c.planner.diskBytes / max(c.planner.blockCount, 1)
	for _, state := range states {
		progress := state.GetTables()[int32(c.table.Index)] //nolint:gosec // A table index is small.
		loaded := progress.GetLoadedBlocks()
		if state.GetStage() != shufflepb.StreamState_STAGE_COPYING {
			loaded = []*shufflepb.BlockInterval{{End: math.MaxInt64}}
		} else if progress != nil && progress.GetFileNode() != c.fileNode {
			return fmt.Errorf("%w: the table was rewritten during its copy", errGap)
		}
		// The log repairs a copy from two snapshots by row identity, which cannot tell identical rows apart.
		if c.table.IsKeyless() && !c.snapshot.isSlotStart && !isComplete(loaded) {
			return fmt.Errorf("%w: the table has no primary key, and its copy was interrupted", errGap)
		}
		c.planner.loaded = append(c.planner.loaded, loaded)
	}
	return nil
}

func isComplete(loaded []*shufflepb.BlockInterval) bool {
	return len(loaded) == 1 && loaded[0].GetFirst() == 0 && loaded[0].GetEnd() == math.MaxInt64
}

// skipLaterBlocks records the blocks after the end of the table as loaded. The log has every
// row that is written there, and a copy from later snapshots might never catch up with them.
func (c *tableCopy) skipLaterBlocks(ctx context.Context, deliveries *errgroup.Group) {
	for peerIndex, loaded := range c.planner.loaded {
		var loadedEnd int64
		if len(loaded) > 0 {
			loadedEnd = loaded[len(loaded)-1].GetEnd()
		}
		if loadedEnd < math.MaxInt64 {
			deliveries.Go(func() error {
				return c.loadRows(ctx, peerIndex, max(loadedEnd, c.planner.blockCount), math.MaxInt64, nil)
			})
		}
	}
}

func (c *tableCopy) copyChunks(ctx context.Context, conn *pgx.Conn, deliveries *errgroup.Group) error {
	for exists := true; exists; {
		err := c.schedule.runInSlot(ctx, func() error {
			if err := c.waitUntilResumed(ctx); err != nil {
				return err
			}
			var next chunk
			if next, exists = c.planner.takeChunk(); !exists {
				return nil
			}
			return c.copyChunk(ctx, conn, deliveries, next)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitUntilResumed returns errSnapshotExpired once the snapshot is too old, unless the table can be read from no other.
func (c *tableCopy) waitUntilResumed(ctx context.Context) error {
	pacer := c.reader.Pacer
	if c.table.IsKeyless() {
		return pacer.WaitUntilResumed(ctx)
	}
	// The age is read again at intervals, since the operator can lower it.
	for ctx.Err() == nil {
		if time.Since(c.snapshot.openTime) >= pacer.GetMaxSnapshotAge() {
			return errSnapshotExpired
		}
		waitCtx, cancel := context.WithTimeout(ctx, time.Second)
		err := pacer.WaitUntilResumed(waitCtx)
		cancel()
		if err == nil {
			return nil
		}
	}
	return context.Cause(ctx)
}

// copyChunk reads a chunk and starts its deliveries.
func (c *tableCopy) copyChunk(ctx context.Context, conn *pgx.Conn, deliveries *errgroup.Group, next chunk) error {
	budget, chunkBytes := c.reader.CopyBudget, c.planner.targetBytes
	if err := budget.Acquire(ctx, chunkBytes); err != nil {
		return err
	}
	splitter := &rowSplitter{copy: c, chunk: next, values: make([]change.Value, len(c.table.Columns)), pieces: make([][]byte, len(next.isNeeded))}
	_, err := conn.PgConn().CopyTo(ctx, splitter, fmt.Sprintf("COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)') TO STDOUT (FORMAT binary)",
		c.table.FormatColumnList(), c.table.QuotedName, next.firstBlock, next.endBlock))
	if err != nil {
		budget.Release(chunkBytes)
		return err
	}
	c.reader.readBytes.Add(splitter.byteCount)
	c.planner.recordSize(next, splitter.byteCount)
	if splitter.isOversized() {
		budget.Release(chunkBytes)
		for _, half := range splitChunk(next) {
			if err := c.copyChunk(ctx, conn, deliveries, half); err != nil {
				return err
			}
		}
		return nil
	}
	return c.deliverPieces(ctx, deliveries, splitter)
}

// deliverPieces starts the deliveries of a chunk at the permitted rate. It takes
// over the chunk's budget, of which each delivery returns its share.
func (c *tableCopy) deliverPieces(ctx context.Context, deliveries *errgroup.Group, splitter *rowSplitter) error {
	budget, read, chunkBytes := c.reader.CopyBudget, splitter.chunk, c.planner.targetBytes
	unusedBytes := chunkBytes
	defer func() { budget.Release(unusedBytes) }()
	c.schedule.deliveryMutex.Lock()
	defer c.schedule.deliveryMutex.Unlock()
	for peerIndex, piece := range splitter.pieces {
		if !read.isNeeded[peerIndex] {
			continue
		}
		if err := c.reader.Pacer.WaitForBytes(ctx, len(piece)); err != nil {
			return err
		}
		share := int64(len(piece)) * chunkBytes / max(splitter.byteCount, chunkBytes)
		unusedBytes -= share
		deliveries.Go(func() error {
			defer budget.Release(share)
			defer pool.Put(piece) // The request has been encoded when its call returns.
			return c.loadRows(ctx, peerIndex, read.firstBlock, read.endBlock, piece)
		})
	}
	return nil
}

func (c *tableCopy) loadRows(ctx context.Context, peerIndex int, firstBlock, endBlock int64, rows []byte) error {
	budget, byteCount := c.reader.destinationBudgets[peerIndex], min(int64(len(rows)), c.reader.getPairBudgetBytes())
	if err := budget.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer budget.Release(byteCount)
	request := &shufflepb.LoadRowsRequest{
		Stream: c.reader.createStream(peerIndex), TableIndex: int32(c.table.Index), FileNode: c.fileNode, //nolint:gosec // A table index is small.
		Blocks: &shufflepb.BlockInterval{First: firstBlock, End: endBlock}, Rows: rows,
	}
	_, err := shuffle.Call(ctx, c.reader.Shuffle, request.GetStream().GetDestination(), shufflepb.ShuffleClient.LoadRows, request)
	return err
}

// getPairBudgetBytes returns this source's share of destinationBudgetBytes. A larger piece is sent alone.
func (r *Reader) getPairBudgetBytes() int64 {
	return destinationBudgetBytes / int64(len(r.Schema.OwnLayout.Shards))
}
