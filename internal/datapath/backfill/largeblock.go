package backfill

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// One heap block can point to gigabytes of out-of-line values. Such a block is copied like
// a table of its own, whose units are the negative numbers of shufflepb.BlockInterval.GetItems.

func getInterval(blocks bulkread.Chunk) *shufflepb.BlockInterval {
	return &shufflepb.BlockInterval{First: blocks.FirstBlock, End: blocks.EndBlock}
}

// resolveItems returns the chunk that reads blocks, which can stand for items.
func resolveItems(blocks bulkread.Chunk) bulkread.Chunk {
	if items := getInterval(blocks); items.IsItems() {
		block := items.GetBlock()
		base := block.GetItems().GetFirst()
		blocks.FirstBlock, blocks.EndBlock = block.GetFirst(), block.GetEnd()
		blocks.FirstItem, blocks.EndItem = items.GetFirst()-base, items.GetEnd()-base
	}
	return blocks
}

// copyBlocks is copyChunk, but copies a single block in parts if it is too large, or if an earlier pass has loaded a part of it.
func (c *tableCopy) copyBlocks(ctx context.Context, session *bulkread.Session, blocks bulkread.Chunk,
	isNeeded []bool,
) error {
	items, err := getInterval(blocks).GetItems(), bulkread.ErrChunkTooLarge
	if !c.planner.hasLoadedAny(items) {
		err = c.copyChunk(ctx, session, newRowSplitter(c, blocks, isNeeded))
	}
	if !errors.Is(err, bulkread.ErrChunkTooLarge) || blocks.CountBlocks() > 1 {
		return err
	}
	parts := *c
	parts.planner = c.planner.planItems(items, isNeeded)
	for next, exists := parts.planner.takeChunk(); exists; next, exists = parts.planner.takeChunk() {
		blocks.FirstBlock, blocks.EndBlock = next.firstBlock, next.endBlock
		err := bulkread.SplitUntilRead(blocks, func(part bulkread.Chunk) error {
			return parts.copyChunk(ctx, session, newRowSplitter(&parts, part, next.isNeeded))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// hasLoadedAny reports whether a destination has one of items.
func (p *chunkPlanner) hasLoadedAny(items *shufflepb.BlockInterval) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, intervals := range p.loaded {
		for _, loaded := range intervals {
			if !loaded.IsItems() {
				break
			} else if loaded.GetFirst() < items.GetEnd() && items.GetFirst() < loaded.GetEnd() {
				return true
			}
		}
	}
	return false
}

// planItems returns a planner for the items of one block, and the destinations that need it.
func (p *chunkPlanner) planItems(items *shufflepb.BlockInterval, isNeeded []bool) *chunkPlanner {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	loaded := slices.Clone(p.loaded)
	for peerIndex := range loaded {
		if !isNeeded[peerIndex] {
			loaded[peerIndex] = []*shufflepb.BlockInterval{{First: math.MinInt64}}
		}
	}
	return &chunkPlanner{
		nextBlock: items.GetFirst(), blockCount: items.GetEnd(), targetBytes: p.targetBytes, bytesPerBlock: p.targetBytes, loaded: loaded,
	}
}
