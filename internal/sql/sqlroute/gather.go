package sqlroute

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A statement that the shards cannot compute independently runs in two steps. See journal/decisions/gathered-statements.md.
//
// The read is one UNION ALL of fragments, the largest parts of the statement that each shard can compute. As a single
// statement it has one snapshot on each shard, the fence's conditions, and the client's privileges and policies.
//
// The final statement is the client's, with the gathered rows in place of each fragment. It reads no table, so
// any one shard evaluates it. That of an UPDATE or DELETE still has its target, and is routed by that table.

// Limits of the text of the gathered values. A write sends them to each shard of its target.
const (
	MaxGatherBytes      = 32 << 20
	maxGatherWriteBytes = 4 << 20
)

// extraReadCount is the number of reads, beyond one for each semi-join, after which a Gather gives up its semi-joins.
const extraReadCount = 3

// ErrGatherLimit is the refusal of a statement whose gathered rows are too large.
var ErrGatherLimit = &Error{
	Code: codeLimitExceeded,
	Message: fmt.Sprintf("the statement combines rows of several shards, and they exceed the limit of %d bytes for a read or %d for a write",
		MaxGatherBytes, maxGatherWriteBytes),
	Hint: "Add conditions that select fewer rows, or join the tables on a foreign key or on the shard key.",
}

// AllowsGather reports whether err, of Plan.Route or of a Merger, is a refusal that a Gather or an Evaluation can avoid.
func AllowsGather(err error) bool {
	refusal, isFound := errors.AsType[*Error](err)
	return isFound && refusal.allowsGather
}

// gatherPlan is the immutable part of a Gather. Its texts have the parameters of query.sql, and then their own.
type gatherPlan struct {
	key gatherKey
	// readSQL has one parameter for each of semiJoins. completeReadSQL has neither.
	readSQL, completeReadSQL string
	// finalSQL has one parameter for each column of each fragment.
	finalSQL string
	// lockSQL has the same parameters. It is empty unless the statement is a write, whose last fragment has the matching rows.
	lockSQL string
	// recentLockSQL has them too. It locks the target's rows that were written since the transaction took its first lock.
	recentLockSQL string
	// firstColumns has the index of each fragment's first column among those parameters, and then their count.
	firstColumns []int
	// semiJoins has, for each one, the index of the column whose values restrict another fragment.
	semiJoins   []int
	outputCount int
}

// gatherKey has what a gatherPlan depends on besides its query.
type gatherKey struct {
	layoutIDs      [2]int
	omitted        FragmentSet
	firstParameter int
}

// Gather is the state of one execution. The caller runs FormatRead and passes its rows to AddRow until FinishRead is true,
// then FormatLock if NeedsLock, and then FormatFinal. All statements have the client's parameters, followed by the returned values in text format.
type Gather struct {
	*gatherPlan
	targetLocks

	plan       *Plan
	layouts    []*shardmap.Layout
	valueCount int
	// arrays has the text of each gathered column, without its closing brace.
	arrays    [][]byte
	byteCount int
	// joinValues has the values that any read has returned for each semi-join.
	joinValues      []map[string]bool
	hasNewJoinValue bool
	readCount       int
}

// NewGather divides a statement with valueCount parameters. It returns nil if the statement is of a kind that it cannot divide.
func (p *Plan) NewGather(shardMap *shardmap.Map, valueCount int) (*Gather, error) {
	if p.query == nil || p.query.gather == nil {
		return nil, nil
	}
	layouts, key := listLayoutsWithRows(shardMap), gatherKey{firstParameter: valueCount + 1}
	if p.literals != nil {
		key.firstParameter = len(p.literals) + 1
	}
	for index, layout := range layouts {
		key.layoutIDs[index] = layout.ID
	}
	divided := p.query.gather.Load()
	if divided == nil || divided.key != key {
		var err *Error
		if divided, err = p.planGather(layouts, key); err != nil {
			return nil, err
		}
		p.query.gather.Store(divided)
	}
	gather := &Gather{gatherPlan: divided, plan: p, layouts: layouts, valueCount: valueCount}
	if divided.lockSQL != "" {
		gather.isLocked = map[string]bool{}
	}
	for range divided.semiJoins {
		gather.joinValues = append(gather.joinValues, map[string]bool{})
	}
	return gather, nil
}

// listLayoutsWithRows returns the layouts that own a range. The routing of the read proves its fragments again, under its own map.
func listLayoutsWithRows(shardMap *shardmap.Map) []*shardmap.Layout {
	switch layouts := listOwningLayouts(shardMap); {
	case len(layouts) == 1, !shardMap.Move.HasMovedRanges():
		return layouts[:1]
	case shardMap.Move.IsFullyMoved() && !shardMap.Move.IsPartial():
		return layouts[1:]
	default:
		return layouts
	}
}

// DisableSemiJoins makes the next read return every fragment in full.
func (g *Gather) DisableSemiJoins() { g.joinValues = nil }

// FormatRead returns the next read, and discards the rows of the previous one.
func (g *Gather) FormatRead() (sql string, values [][]byte) {
	g.arrays, g.byteCount, g.hasNewJoinValue = make([][]byte, g.firstColumns[len(g.firstColumns)-1]), 0, false
	g.unlockedKeys = nil
	for index := range g.arrays {
		g.arrays[index] = []byte{'{'}
	}
	if g.markOmittedFragments(); g.joinValues == nil {
		return g.formatSQL(g.completeReadSQL), nil
	}
	for _, joined := range g.joinValues {
		values = append(values, []byte(formatTextArray(slices.Collect(maps.Keys(joined)))))
	}
	return g.formatSQL(g.readSQL), values
}

// AddRow adds a row of the read, in text format.
func (g *Gather) AddRow(row [][]byte) error {
	fragmentIndex, err := strconv.Atoi(string(row[0]))
	if err != nil {
		return errMalformedRow
	}
	first, end := g.firstColumns[fragmentIndex], g.firstColumns[fragmentIndex+1]
	if g.lockSQL != "" && end == len(g.arrays) {
		if isWritable, err := g.addTargetRow(row[1 : 1+end-first]); !isWritable {
			return err
		}
		end-- // No statement reads the version.
	}
	for index := first; index < end; index++ {
		previousLength := len(g.arrays[index])
		g.arrays[index] = appendArrayElement(g.arrays[index], row[1+index-first])
		g.byteCount += len(g.arrays[index]) - previousLength
	}
	for index, joined := range g.joinValues {
		if column := g.semiJoins[index]; first <= column && column < end {
			if value := row[1+column-first]; value != nil && !joined[string(value)] {
				joined[string(value)], g.hasNewJoinValue = true, true
			}
		}
	}
	if g.byteCount > MaxGatherBytes || g.plan.Kind == KindWrite && g.byteCount > maxGatherWriteBytes {
		return ErrGatherLimit
	}
	return nil
}

func appendArrayElement(array, value []byte) []byte {
	if len(array) > 1 {
		array = append(array, ',')
	}
	if value == nil {
		return append(array, "NULL"...)
	}
	return append(append(append(array, '"'), arrayElementEscaper.Replace(string(value))...), '"')
}

// FinishRead reports whether the rows are complete: each semi-join had every value that the read's own snapshots have.
func (g *Gather) FinishRead() bool {
	g.readCount++
	if g.readCount >= len(g.semiJoins)+extraReadCount {
		g.DisableSemiJoins() // Concurrent writes keep adding values.
	}
	return !g.hasNewJoinValue
}

// GetByteCount returns the size of the values of FormatFinal.
func (g *Gather) GetByteCount() int { return g.byteCount }

// HasColumnCount reports whether the final statement can have count result columns. If not, a table's columns have just changed.
func (g *Gather) HasColumnCount(count int) bool { return g.outputCount < 0 || g.outputCount == count }

// FormatFinal returns the statement whose rows and command tag are the client's. Its description can differ from the client's.
func (g *Gather) FormatFinal() (sql string, values [][]byte) {
	return g.formatSQL(g.finalSQL), g.formatArrays()
}

func (g *Gather) formatArrays() (values [][]byte) {
	for _, array := range g.arrays {
		values = append(values, append(array, '}'))
	}
	return values
}

func (g *Gather) formatSQL(template string) string {
	if g.plan.literals != nil {
		template = insertLiterals(template, g.plan.literals, g.valueCount+1)
	}
	return g.plan.addHintComment(template)
}
