package applier

import (
	"cmp"
	"maps"
	"slices"
)

// purgePosition is a point of an endless cycle over the blocks of all tables.
type purgePosition struct {
	Cycle      int   `json:"cycle"`
	TableIndex int   `json:"table_index"`
	Block      int64 `json:"block"`
	// FileNode is that of the table in which Block was counted. It has no meaning for block 0.
	FileNode uint32 `json:"file_node"`
}

func (p purgePosition) isBefore(other purgePosition) bool {
	return cmp.Or(cmp.Compare(p.Cycle, other.Cycle), cmp.Compare(p.TableIndex, other.TableIndex), cmp.Compare(p.Block, other.Block)) < 0
}

// purgeMember is one generation in a purgePass. Its stale rows have been deleted from the tables when the pass reaches End.
type purgeMember struct {
	Generation int64         `json:"generation"`
	End        purgePosition `json:"end"`
}

// purgePass lets any number of sources share one scan: each joins at the current position and leaves
// one cycle later. It does no I/O, and pgrekey.purge_progress stores its JSON form.
//
// A stale row never moves to another block: no change is applied to it, and it is not unparked.
type purgePass struct {
	Next purgePosition `json:"next"`
	// Members is by source.
	Members map[string]purgeMember `json:"members"`

	// isMeasured is true if blockCount is the length of the table at Next at some time after the last member joined.
	isMeasured bool
	blockCount int64
}

// setMembers makes the pass serve generations, by source, and reports whether one has joined.
func (p *purgePass) setMembers(generations map[string]int64, hasStaleRows func(source string) bool) (hasJoined bool) {
	members := map[string]purgeMember{}
	for source, generation := range generations {
		member := p.Members[source]
		if member.Generation != generation {
			member, hasJoined = purgeMember{Generation: generation, End: p.Next}, true
			if hasStaleRows(source) {
				member.End.Cycle++
			}
		}
		members[source] = member
	}
	p.Members, p.isMeasured = members, p.isMeasured && !hasJoined
	return hasJoined
}

// recordTableSize describes the table at Next. After a rewrite, the blocks that were scanned in its earlier file do not count.
func (p *purgePass) recordTableSize(fileNode uint32, blockCount int64) {
	if p.Next.FileNode != fileNode {
		p.Next.FileNode, p.Next.Block = fileNode, 0
	}
	for source, member := range p.Members {
		if end := member.End; end.TableIndex == p.Next.TableIndex && end.Block > 0 && end.FileNode != fileNode {
			member.End = purgePosition{Cycle: end.Cycle, TableIndex: end.TableIndex + 1}
			p.Members[source] = member
		}
	}
	p.isMeasured, p.blockCount = true, blockCount
}

// recordChunk follows the deletion of the stale rows up to endBlock.
func (p *purgePass) recordChunk(endBlock int64, tableCount int) {
	switch next := p.Next; {
	case endBlock < p.blockCount:
		p.Next.Block = endBlock
	case next.TableIndex+1 < tableCount:
		p.Next, p.isMeasured = purgePosition{Cycle: next.Cycle, TableIndex: next.TableIndex + 1}, false
	default:
		p.Next, p.isMeasured = purgePosition{Cycle: next.Cycle + 1}, false
	}
}

// listFinishedSources returns the members that have completed their cycle.
func (p *purgePass) listFinishedSources() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.Members)), func(source string) bool { return p.Next.isBefore(p.Members[source].End) })
}
