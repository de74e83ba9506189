package change

// NetChange is the combined effect of consecutive changes to one row.
type NetChange struct {
	// Change is the last change, with the newest present value of each column.
	// Its Kind is KindInsert if the row was inserted and then only updated.
	Change
	// Source is the shard whose stream the changes came from.
	Source string
	// IsReplacement is true if a KindInsert follows another change, so that an older row may exist.
	IsReplacement bool
	// HadRow is true if the first change is an update or a delete, so that the source had the row before it.
	HadRow bool
	// AddedCount replaces Kind for a keyless table: the number of identical rows that were inserted, less those deleted.
	AddedCount int
	// RemovedCount is, for a keyless table, the number of earlier rows that the changes delete, even if they insert identical ones later.
	// Those deletes must not cancel out, because a writer may have parked the rows.
	RemovedCount int
}

// addedCounts omits KindUpdate: an update that keeps the identity of a keyless row changes nothing.
var addedCounts = map[Kind]int{KindInsert: 1, KindDelete: -1}

// Coalescer reduces changes to at most one NetChange per row. A delete is kept
// even after an insert, because a resumed copy may already have delivered the row.
type Coalescer struct {
	schema *Schema
	// NetChanges is in the order of each row's first change.
	NetChanges []NetChange
	indexes    map[string]int
	identity   []byte
}

// NewCoalescer returns an empty Coalescer.
func NewCoalescer(schema *Schema) *Coalescer {
	return &Coalescer{schema: schema, indexes: map[string]int{}}
}

// AddChange adds the next change of source, and takes ownership of its Values.
func (c *Coalescer) AddChange(source string, next Change) {
	table := c.schema.Tables[next.TableIndex]
	c.identity = table.AppendIdentity(c.identity[:0], next.Values)
	index, exists := c.indexes[string(c.identity)]
	if !exists {
		c.indexes[string(c.identity)] = len(c.NetChanges)
		c.NetChanges = append(c.NetChanges, NetChange{Change: next, Source: source, HadRow: next.Kind != KindInsert})
		index = len(c.NetChanges) - 1
	}
	net := &c.NetChanges[index]
	switch {
	case table.IsKeyless():
		net.AddedCount += addedCounts[next.Kind]
		net.RemovedCount = max(net.RemovedCount, -net.AddedCount)
	case !exists:
	case next.Kind == KindUpdate && net.Kind != KindDelete:
		FillAbsentValues(next.Values, net.Values)
		next.Kind = net.Kind
	default:
		net.IsReplacement = next.Kind == KindInsert
	}
	net.Change = next
}
