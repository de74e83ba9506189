package verify

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	blockBytes = 8192
	// A chunk has at most maxChunkBytes on disk, with its out-of-line values, and maxChunkBlockCount bounds its rows.
	maxChunkBytes      = 16 << 20
	maxChunkBlockCount = 512
)

// relation is a table or its parked rows.
type relation struct {
	// table is nil for a reference table.
	table   *change.Table
	name    string
	storage postgres.TableStorage
}

// listRelations returns the relations of the tables with a key.
func listRelations(ctx context.Context, session *bulkread.Session, schema *change.Schema) (relations []*relation, err error) {
	for _, table := range schema.Tables {
		if table.IsKeyless() {
			continue
		}
		for _, name := range []string{table.QuotedName, table.FormatParkedName()} {
			storage, err := session.ReadStorage(ctx, name)
			if err != nil {
				return nil, err
			}
			relations = append(relations, &relation{table: table, name: name, storage: storage})
		}
	}
	return relations, nil
}

// estimateBytes returns the size on disk of the rows of blockCount blocks.
func (r *relation) estimateBytes(blockCount int64) int64 {
	return r.storage.DiskBytes / max(r.storage.BlockCount, 1) * min(blockCount, r.storage.BlockCount)
}

// createChunk returns the chunk that starts at firstBlock, and ends at endBlock or before.
func (r *relation) createChunk(firstBlock, endBlock int64) bulkread.Chunk {
	blockCount := min(max(maxChunkBytes/max(r.estimateBytes(1), 1), 1), maxChunkBlockCount)
	return bulkread.Chunk{
		Relation: r.name, FileNode: r.storage.FileNode, FirstBlock: firstBlock, EndBlock: min(firstBlock+blockCount, endBlock),
	}
}

// scanProgress is the position of a scan in the result of listRelations.
type scanProgress struct {
	RelationIndex int `json:"relation_index"`
	// FileNode is 0 until the scan of that relation begins, which fixes EndBlock: the stream has every row that is written after it.
	FileNode  uint32 `json:"file_node"`
	NextBlock int64  `json:"next_block"`
	EndBlock  int64  `json:"end_block"`
}

// scanPlanner divides relations into chunks.
type scanPlanner struct {
	relations []*relation
	progress  scanProgress
}

func (p *scanPlanner) isFinished() bool { return p.progress.RelationIndex >= len(p.relations) }

// takeChunk returns nil after the last chunk. It begins a relation again if that was rewritten.
func (p *scanPlanner) takeChunk() (*relation, bulkread.Chunk) {
	for progress := &p.progress; !p.isFinished(); *progress = (scanProgress{RelationIndex: progress.RelationIndex + 1}) {
		next := p.relations[progress.RelationIndex]
		if progress.FileNode != next.storage.FileNode {
			progress.FileNode, progress.NextBlock, progress.EndBlock = next.storage.FileNode, 0, next.storage.BlockCount
		}
		if progress.NextBlock < progress.EndBlock {
			chunk := next.createChunk(progress.NextBlock, progress.EndBlock)
			progress.NextBlock = chunk.EndBlock
			return next, chunk
		}
	}
	return nil, bulkread.Chunk{}
}

// countScannedBytes returns the size on disk of what precedes the next chunk.
func (p *scanPlanner) countScannedBytes() (byteCount int64) {
	for relationIndex, next := range p.relations {
		if relationIndex == p.progress.RelationIndex {
			return byteCount + next.estimateBytes(p.progress.NextBlock)
		}
		byteCount += next.storage.DiskBytes
	}
	return byteCount
}
