package assumption

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	firstPageKeyCount, maxPageKeyCount = 1 << 10, 1 << 15
	// maxHeldPageCount is for one shard. With 1, only the shard with the lowest key could read its next page.
	maxHeldPageCount = 2
)

// uniqueScanner merges the indexes of all shards page by page. Only a server can order the keys, and it orders only the last of each page.
//
// Invariant: a page is released only when every shard has read beyond its last key. So two pages with the same key are held at once.
type uniqueScanner struct {
	conflictFinder
	// cursors is by shard index. It is nil before the first chunk and after an error.
	cursors []cursor
	// holders has the index of a shard for each hash in the held pages.
	holders map[uint64]int
}

// cursor is the scan of one shard.
type cursor struct {
	heldPages []*page
	// nextPage has not been read. It is nil at the end of the index.
	nextPage *page
}

func (s *uniqueScanner) scanChunk(ctx context.Context, current *position, report reportFunc) (isFinished bool, err error) {
	if s.cursors == nil {
		s.holders = map[uint64]int{}
		for range s.shards.members {
			s.cursors = append(s.cursors, cursor{nextPage: &page{previousKey: current.LastKey, maxKeyCount: firstPageKeyCount}})
		}
	}
	err = s.compareNextPages(ctx, report)
	isFinished = !slices.ContainsFunc(s.cursors, func(c cursor) bool { return c.nextPage != nil })
	if err == nil && !isFinished {
		err = s.releasePages(ctx, current)
	}
	if err != nil {
		s.cursors = nil
	}
	return isFinished, err
}

// compareNextPages reads a page of each shard that can hold another, and compares it with the held ones.
func (s *uniqueScanner) compareNextPages(ctx context.Context, report reportFunc) error {
	durations := make([]time.Duration, len(s.cursors))
	canRead := func(c *cursor) bool { return c.nextPage != nil && len(c.heldPages) < maxHeldPageCount }
	err := s.shards.runOnAll(ctx, func(ctx context.Context, source *shard) (err error) {
		if c, startTime := &s.cursors[source.index], time.Now(); canRead(c) {
			err = c.nextPage.readContents(ctx, source, s.index, false)
			durations[source.index] = time.Since(startTime)
		}
		return err
	})
	for _, source := range s.shards.members {
		c := &s.cursors[source.index]
		if err != nil || !canRead(c) {
			continue
		}
		added := c.nextPage
		err = s.comparePage(ctx, source, added, report)
		c.heldPages, c.nextPage = append(c.heldPages, added), nil
		if added.lastKey != nil {
			keyCount := adjustChunkSize(added.maxKeyCount, maxPageKeyCount, durations[source.index])
			c.nextPage = &page{previousKey: added.lastKey, maxKeyCount: keyCount}
		}
	}
	return err
}

// comparePage adds the hashes of added to holders, and reports those that another shard has.
// To name such a key it reads the page again with its keys, and compares that version instead.
func (s *uniqueScanner) comparePage(ctx context.Context, source *shard, added *page, report reportFunc) error {
	defer func() { added.keys = nil }()
	for keyIndex, hash := range added.iterateHashes() {
		switch holder, isHeld := s.holders[hash]; {
		case !isHeld || holder == source.index:
			s.holders[hash] = source.index
		case added.keys == nil:
			s.deleteHashes(&page{hashes: added.hashes[:keyIndex*hashSize]})
			if err := added.readContents(ctx, source, s.index, true); err != nil {
				return err
			}
			return s.comparePage(ctx, source, added, report)
		default:
			suspect := Violation{Shards: [2]string{source.name, s.shards.members[holder].name}, Key: added.keys[keyIndex]}
			if err := report(suspect); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *uniqueScanner) deleteHashes(released *page) {
	for _, hash := range released.iterateHashes() {
		delete(s.holders, hash)
	}
}

// releasePages releases the held pages in the order of their last keys, until an unfinished shard holds none.
func (s *uniqueScanner) releasePages(ctx context.Context, current *position) error {
	var lastKeys []key
	var owners []*cursor
	for shardIndex := range s.cursors {
		for _, held := range s.cursors[shardIndex].heldPages {
			if held.lastKey != nil {
				lastKeys, owners = append(lastKeys, held.lastKey), append(owners, &s.cursors[shardIndex])
			}
		}
	}
	sortedIndexes, err := s.sortKeys(ctx, lastKeys)
	for _, keyIndex := range sortedIndexes {
		owner := owners[keyIndex]
		s.deleteHashes(owner.heldPages[0])
		owner.heldPages, current.LastKey = slices.Delete(owner.heldPages, 0, 1), lastKeys[keyIndex]
		if len(owner.heldPages) == 0 {
			break
		}
	}
	return err
}

// sortKeys returns the indexes of keys in the order of the unique index.
func (s *uniqueScanner) sortKeys(ctx context.Context, keys []key) (sortedIndexes []int, err error) {
	order := s.index.joinColumns(", ", func(columnIndex int, column indexColumn) string {
		return column.formatOrder(formatListedValue(columnIndex))
	})
	err = s.shards.members[0].runScanQuery(ctx, func(ctx context.Context, tx pgx.Tx) error {
		rows, _ := tx.Query(ctx, "SELECT pgrekey_ordinal - 1 FROM "+keyListSource+" ORDER BY "+order, keys)
		sortedIndexes, err = pgx.CollectRows(rows, pgx.RowTo[int])
		return err
	})
	return sortedIndexes, err
}
