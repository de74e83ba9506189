package applier

import "github.com/pgrekey/pgrekey/internal/model/change"

// delivery has consecutive changes of one source, at most one for each row.
//
// The copy can lack a row whose change omits an unchanged value. The transaction then commits the other rows of tables
// with a key, whose changes can be repeated (see parallel.go), and records no progress of the source. Further
// deliveries follow with the fetched rows, and the last one has the changes to keyless tables and records the progress.
// No later change of the source may be applied in between, because a fetched row can be older than that.
type delivery struct {
	source  string
	changes []*change.NetChange
	// isPartial is true if more fetched rows follow.
	isPartial bool
	// missing has, once changes are applied, those whose rows must be fetched.
	missing []*change.NetChange
}

func newDelivery(source string, coalescer *change.Coalescer) *delivery {
	d := &delivery{source: source, changes: make([]*change.NetChange, len(coalescer.NetChanges))}
	for index := range coalescer.NetChanges {
		d.changes[index] = &coalescer.NetChanges[index]
	}
	return d
}

// isComplete reports whether the transaction that has applied d may record the progress of its source.
func (d *delivery) isComplete() bool { return !d.isPartial && len(d.missing) == 0 }

// appendChanges appends the changes to keyless tables, or to the others.
func (d *delivery) appendChanges(changes []*change.NetChange, schema *change.Schema, isKeyless bool) []*change.NetChange {
	for _, net := range d.changes {
		if schema.Tables[net.TableIndex].IsKeyless() == isKeyless {
			changes = append(changes, net)
		}
	}
	return changes
}

// getRemainder returns what the commit of d has not applied: missing, and the changes that wait for those rows.
func (d *delivery) getRemainder(schema *change.Schema) *delivery {
	if len(d.missing) == 0 {
		return &delivery{source: d.source}
	}
	return &delivery{source: d.source, missing: d.missing, changes: d.appendChanges(nil, schema, true)}
}
