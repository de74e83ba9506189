package migration

import (
	"errors"
	"reflect"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const partitionRemedy = "create it as a partition, and insert its rows through a router"

// difference is the DDL between two states. It does no I/O.
type difference struct {
	// shardMap has the layouts. Its schema is that of the migration's start.
	shardMap                *shardmap.Map
	initial, previous, next *state
	// earlierTables has the element of previous.schema.Tables of each table that still exists, by its present name.
	earlierTables map[string]*catalog.Table
	problems      []refusal.Problem
}

// findPresent returns the relation of the first shard that had earlierName in the previous state, or nil.
func (d *difference) findPresent(earlierName string) *relation {
	if earlier := d.previous.shards[0].byName[earlierName]; earlier != nil {
		return d.next.shards[0].byOID[earlier.OID]
	}
	return nil
}

// deriveSchema sets next.schema, and returns the statements that give each shard its classes of the new sequences.
func (d *difference) deriveSchema() ([]string, error) {
	d.next.schema = &shardmap.Schema{}
	d.deriveTables()
	d.deriveTableVersions()
	d.omitUncheckedIndexes()
	d.markAssumedKeys()
	d.markUncheckedKeys()
	d.next.schema.CheckedCode = d.deriveCheckedCode(d.previous.schema.CheckedCode)
	for layoutIndex, layout := range d.shardMap.WithSchema(d.previous.schema).ListLayouts() {
		keys := shardmap.LayoutKeys{TableKeys: d.deriveKeys(layout)}
		for _, index := range layout.Lookups {
			keys.Lookups = append(keys.Lookups, d.deriveLookup(index))
		}
		d.checkReusedNames(d.shardMap.GetSchema().Layouts[layoutIndex], keys)
		d.next.schema.Layouts = append(d.next.schema.Layouts, keys)
	}
	d.next.schema.SingleCutReasons = d.deriveSingleCutReasons()
	for _, recorded := range d.previous.schema.Sequences {
		if present := d.findPresent(recorded.Name); present != nil {
			recorded.Name = present.Name
			d.next.schema.Sequences = append(d.next.schema.Sequences, recorded)
		}
	}
	states := make([][]sequence.State, len(d.next.shards))
	for shardIndex, shard := range d.next.shards {
		states[shardIndex] = shard.createdSequences
	}
	created, scripts, err := sequence.InterleaveCreated(states)
	if problem, isProblem := errors.AsType[sequence.Error](err); isProblem {
		return nil, newRefusal([]refusal.Problem{refusal.Problem(problem)})
	}
	d.next.schema.Sequences = append(d.next.schema.Sequences, created...)
	return scripts, err
}

// deriveTables keeps the order of the earlier tables and appends the created ones. A table
// that was created without a router stays out of the map, since its rows were not placed.
func (d *difference) deriveTables() {
	first, presentTables := d.next.shards[0], map[string]catalog.Table{}
	for _, table := range first.tables {
		presentTables[table.FormatName()] = table
	}
	d.earlierTables = map[string]*catalog.Table{}
	for index := range d.previous.schema.Tables {
		earlier := &d.previous.schema.Tables[index]
		present := d.findPresent(earlier.FormatName())
		if present == nil {
			continue
		}
		table := presentTables[present.Name]
		table.IsReference, d.earlierTables[present.Name] = earlier.IsReference, earlier
		for columnIndex := range table.Columns {
			column := &table.Columns[columnIndex]
			if earlierColumn := earlier.FindColumn(column.Name); earlierColumn != nil {
				column.IsAdded, column.InitialValue = earlierColumn.IsAdded, earlierColumn.InitialValue
			}
		}
		d.next.schema.Tables = append(d.next.schema.Tables, table)
	}
	for _, table := range first.tables {
		if d.previous.shards[0].byOID[first.byName[table.FormatName()].OID] == nil {
			root := d.earlierTables[table.Root]
			table.IsReference = root != nil && root.IsReference
			d.next.schema.Tables = append(d.next.schema.Tables, table)
		}
	}
}

// deriveTableVersions needs the result of deriveTables.
func (d *difference) deriveTableVersions() {
	for _, table := range d.next.schema.Tables {
		name, version := table.FormatName(), d.shardMap.SchemaVersion+1
		if earlier := d.earlierTables[name]; earlier != nil && earlier.FormatName() == name {
			version = d.previous.schema.TableVersions[name]
		}
		if version == 0 {
			continue
		}
		if d.next.schema.TableVersions == nil {
			d.next.schema.TableVersions = map[string]int64{}
		}
		d.next.schema.TableVersions[name] = version
	}
}

// markAssumedKeys applies the session's assumptions to the generated keys that the DDL has created. The others keep theirs.
func (d *difference) markAssumedKeys() {
	preflight.MarkAssumedKeys(d.next.schema.Tables, d.next.shards[0].schema.GetAssumedUnique())
	for table, index := range catalog.IterateGeneratedKeys(d.next.schema.Tables) {
		if earlier := d.earlierTables[table.FormatName()]; earlier != nil {
			for _, earlierIndex := range earlier.UniqueIndexes {
				if earlierIndex.Name == index.Name {
					index.IsAssumed = earlierIndex.IsAssumed
				}
			}
		}
	}
}

// markUncheckedKeys keeps catalog.UniqueIndex.IsUnchecked when an index or one of its columns is renamed.
func (d *difference) markUncheckedKeys() {
	for _, table := range d.next.schema.Tables {
		earlier := d.earlierTables[table.FormatName()]
		for position := range table.UniqueIndexes {
			index := &table.UniqueIndexes[position]
			index.IsUnchecked = earlier != nil && slices.ContainsFunc(earlier.UniqueIndexes, func(other catalog.UniqueIndex) bool {
				return other.IsUnchecked && (other.Name == index.Name || slices.Equal(other.Expressions, index.Expressions))
			})
		}
	}
}

// deriveCheckedCode returns the successor of checkedNames. checkChanges ignores the problems of earlier code.
func (d *difference) deriveCheckedCode(checkedNames []string) []string {
	listCode := func(s *state) []string {
		return sqlroute.ListShardDependentCode(s.schema.Tables, s.shards[0].schema.GetDefinitions())
	}
	isUnchecked := map[string]bool{}
	for _, identity := range listCode(d.previous) {
		if checkedNames != nil && !slices.Contains(checkedNames, identity) {
			isUnchecked[sqlroute.GetCodeName(identity)] = true
		}
	}
	return slices.DeleteFunc(listCode(d.next), func(identity string) bool {
		return isUnchecked[sqlroute.GetCodeName(identity)] && !slices.Contains(checkedNames, identity)
	})
}

// omitUncheckedIndexes keeps the constraints out of the map that were created without a router, and that no router can enforce.
func (d *difference) omitUncheckedIndexes() {
	existed := map[[2]string]bool{}
	for _, table := range d.previous.shards[0].tables {
		for _, index := range table.UniqueIndexes {
			existed[[2]string{table.Schema, index.Name}] = true
		}
	}
	for position := range d.next.schema.Tables {
		table := &d.next.schema.Tables[position]
		earlier := d.earlierTables[table.FormatName()]
		table.UniqueIndexes = slices.DeleteFunc(slices.Clone(table.UniqueIndexes), func(index catalog.UniqueIndex) bool {
			isSame := func(other catalog.UniqueIndex) bool {
				return other.Name == index.Name || slices.Equal(other.Expressions, index.Expressions)
			}
			return earlier != nil && existed[[2]string{earlier.Schema, index.Name}] && !slices.ContainsFunc(earlier.UniqueIndexes, isSame) &&
				table.FindGeneratedColumn(&index) == nil && d.shardMap.NeedsKeyCheck(earlier, &index)
		})
	}
}

// deriveKeys returns the TableKeys of layout, which has the previous ones. A table keeps its key, and a partition has that of its root.
func (d *difference) deriveKeys(layout *shardmap.Layout) map[string]keyspace.Key {
	keys, tables := map[string]keyspace.Key{}, d.next.schema.Tables
	for index := range tables {
		table := &tables[index]
		switch earlier := d.earlierTables[table.FormatName()]; {
		case table.IsReference:
		case earlier != nil:
			keys[table.FormatName()] = layout.TableKeys[earlier.FormatName()]
		case table.Root == "":
			key, keyErrors := placement.ChooseTableKey(layout, d.previous.schema.Tables, table)
			for _, keyError := range keyErrors {
				d.problems = append(d.problems, refusal.Problem(keyError))
			}
			keys[table.FormatName()] = key
		}
	}
	for _, table := range tables {
		key, hasKey := keys[table.FormatName()]
		rootKey, hasRootKey := keys[table.GetRootName()]
		switch {
		case d.earlierTables[table.FormatName()] == nil && hasRootKey:
			keys[table.FormatName()] = rootKey
		case hasKey != hasRootKey || !reflect.DeepEqual(key, rootKey) || !hasKey && !table.IsReference:
			d.addProblem(partitionRemedy, "table %s is not placed like table %s, so it cannot be its partition", table.FormatName(), table.Root)
		}
	}
	return keys
}

// hasChangedRoot reports whether the table of that present name was attached or detached as a partition.
func (d *difference) hasChangedRoot(name string) bool {
	earlier, position := d.earlierTables[name], slices.IndexFunc(d.next.schema.Tables, func(table catalog.Table) bool {
		return table.FormatName() == name
	})
	if earlier == nil || position < 0 {
		return false
	}
	earlierRoot := d.findPresent(earlier.GetRootName())
	return earlierRoot == nil || earlierRoot.Name != d.next.schema.Tables[position].GetRootName()
}

// deriveLookup returns index with the present names of its tables. A partition is indexed by the trigger of its root.
// Any other new table is not indexed.
func (d *difference) deriveLookup(index shardmap.LookupIndex) shardmap.LookupIndex {
	earlierKeys := index.TableKeys
	index.TableKeys = map[string]keyspace.Key{}
	for _, table := range d.next.schema.Tables {
		root := d.earlierTables[table.GetRootName()]
		if root == nil || root.Root != "" {
			continue
		}
		if key, isIndexed := earlierKeys[root.FormatName()]; isIndexed {
			if index.TableKeys[table.FormatName()] = key; d.hasChangedRoot(table.FormatName()) {
				d.addProblem(partitionRemedy, "the rows of table %s are not in lookup index (%s) of table %s",
					table.FormatName(), index.Name, table.Root)
			}
		}
	}
	return index
}

// checkReusedNames refuses a name whose rows are found in another way after the commit.
// Until the map has the new schema, routers would look for them on the wrong shards.
func (d *difference) checkReusedNames(initial, next shardmap.LayoutKeys) {
	for _, table := range d.shardMap.Tables {
		name := table.FormatName()
		isEqual := reflect.DeepEqual(initial.TableKeys[name], next.TableKeys[name])
		for position, index := range initial.Lookups {
			isEqual = isEqual && reflect.DeepEqual(index.TableKeys[name], next.Lookups[position].TableKeys[name])
		}
		if present := d.next.shards[0].byName[name]; present != nil && !isEqual && present.OID != d.initial.shards[0].getOID(name) {
			d.addProblem("drop or rename the earlier table in a transaction of its own",
				"table %s replaces a table of that name that has another key or a lookup index", name)
		}
	}
}
