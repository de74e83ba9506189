package change

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// PublicationName is the publication of every table of a Schema.
const PublicationName = "pgrekey_move"

// Schema is what one shard's reader and applier know of a move. Forward and
// reverse streams differ only in which layout is OwnLayout.
type Schema struct {
	Shard string
	// OwnLayout has Shard. PeerLayout has the destinations of its reader, which are the sources of its applier.
	OwnLayout, PeerLayout *shardmap.Layout
	// RangeLayout is the move's target layout, which is one of the other two.
	RangeLayout *shardmap.Layout
	// Tables has the tables that move, in the same order on every shard.
	Tables []*Table
	// Version is the shardmap.Map.SchemaVersion of Tables. A later version only appends tables and columns.
	Version int64
}

// Table is a table or a leaf partition that moves.
type Table struct {
	*catalog.Table
	// Index is the table's index in Schema.Tables.
	Index int
	// QuotedName is the result of FormatName.
	QuotedName string
	// Columns has the columns that are copied and decoded.
	Columns []catalog.Column
	// Identity has the indexes in Columns of the primary key and both shard keys or, in a keyless table, of all.
	Identity []int

	ownKey, peerKey boundKey
}

// boundKey is a key with the indexes of its columns in Table.Columns.
type boundKey struct {
	keyspace.Key
	columnIndexes []int
}

// NewSchema returns the schema of shard in the running move of shardMap.
func NewSchema(shardMap *shardmap.Map, shard string) (*Schema, error) {
	target := shardMap.Move.Target
	sources := target.BuildSourceLayout(shardMap.Current)
	schema := &Schema{Shard: shard, OwnLayout: sources, PeerLayout: target, RangeLayout: target, Version: shardMap.SchemaVersion}
	if target.HasShard(shard) {
		schema.OwnLayout, schema.PeerLayout = target, sources
	}
	for tableIndex := range shardMap.Tables {
		definition := &shardMap.Tables[tableIndex]
		if definition.IsReference || definition.IsPartitioned {
			continue
		}
		table := &Table{
			Table: definition, Index: len(schema.Tables), QuotedName: definition.FormatName(), Columns: definition.ListStoredColumns(),
		}
		for _, name := range definition.ListIdentityColumns(shardMap.Current.TableKeys[table.QuotedName], target.TableKeys[table.QuotedName]) {
			columnIndex := table.FindColumnIndex(name)
			if columnIndex < 0 {
				return nil, fmt.Errorf("column %q of table %s identifies rows, so it must not be a generated column", name, table.QuotedName)
			}
			table.Identity = append(table.Identity, columnIndex)
		}
		table.ownKey, table.peerKey = table.bindKey(schema.OwnLayout), table.bindKey(schema.PeerLayout)
		schema.Tables = append(schema.Tables, table)
	}
	return schema, nil
}

// IsForward reports whether Shard is an old shard, whose reader sends the forward stream.
func (s *Schema) IsForward() bool { return s.PeerLayout == s.RangeLayout }

// FindColumnIndex returns the index in Columns of the column called name, or -1.
func (t *Table) FindColumnIndex(name string) int {
	return slices.IndexFunc(t.Columns, func(column catalog.Column) bool { return column.Name == name })
}

// FillAddedValues completes the values of a row that was logged when the table had only its first
// loggedCount columns. It returns false unless a migration has added each of the others.
func (t *Table) FillAddedValues(values []Value, loggedCount int) bool {
	for columnIndex := loggedCount; columnIndex < len(t.Columns); columnIndex++ {
		if !t.Columns[columnIndex].IsAdded {
			return false
		}
		values[columnIndex] = Value{Data: t.Columns[columnIndex].InitialValue, IsPresent: true}
	}
	return true
}

func (t *Table) bindKey(layout *shardmap.Layout) boundKey {
	key := boundKey{Key: layout.TableKeys[t.QuotedName]}
	for _, column := range key.Columns {
		key.columnIndexes = append(key.columnIndexes, t.FindColumnIndex(column.Name))
	}
	return key
}

func (k *boundKey) computeID(values []Value) (keyspace.ID, error) {
	var hashes [keyspace.MaxKeyLength]uint64
	for keyIndex, columnIndex := range k.columnIndexes {
		if !values[columnIndex].IsPresent {
			return 0, fmt.Errorf("the log omits key column %q; the table's REPLICA IDENTITY was changed during the move", k.Columns[keyIndex].Name)
		}
		hash, err := k.Columns[keyIndex].HashBinary(values[columnIndex].Data)
		if err != nil {
			return 0, err
		}
		hashes[keyIndex] = hash
	}
	return k.ComputeID(hashes[:len(k.columnIndexes)]), nil
}

// Location is where a row of Schema.Shard belongs.
type Location struct {
	Range int
	// PeerIndex is the index in PeerLayout.Shards of the row's shard there, or shardmap.NoShard if a partial move does not take it.
	PeerIndex int
	// IsMisplaced is true if OwnLayout does not assign the row to Schema.Shard.
	IsMisplaced bool
}

// LocateRow returns the location of a row of table.
func (s *Schema) LocateRow(table *Table, values []Value) (Location, error) {
	ownID, err := table.ownKey.computeID(values)
	if err != nil {
		return Location{}, fmt.Errorf("table %s: %w", table.QuotedName, err)
	}
	peerID, err := table.peerKey.computeID(values)
	if err != nil {
		return Location{}, fmt.Errorf("table %s: %w", table.QuotedName, err)
	}
	ownRange, peerRange := s.OwnLayout.FindRange(ownID), s.PeerLayout.FindRange(peerID)
	ownIndex := s.OwnLayout.RangeShards[ownRange]
	location := Location{
		Range:       ownRange,
		PeerIndex:   s.PeerLayout.RangeShards[peerRange],
		IsMisplaced: ownIndex == shardmap.NoShard || s.OwnLayout.Shards[ownIndex] != s.Shard,
	}
	if s.IsForward() {
		location.Range = peerRange
	}
	return location, nil
}

// AppendIdentity appends bytes that are equal exactly for the same row of the same table.
func (t *Table) AppendIdentity(buffer []byte, values []Value) []byte {
	buffer = binary.AppendVarint(buffer, int64(t.Index))
	for _, columnIndex := range t.Identity {
		data := values[columnIndex].Data
		if data == nil {
			buffer = append(buffer, tagNull)
			continue
		}
		buffer = append(binary.AppendUvarint(buffer, tagData+uint64(len(data))), data...)
	}
	return buffer
}

// ListIdentityValues returns the parameters of FormatIdentityCondition.
func (t *Table) ListIdentityValues(values []Value) []Value {
	parameters := make([]Value, len(t.Identity), len(t.Columns))
	for identityIndex, columnIndex := range t.Identity {
		parameters[identityIndex] = values[columnIndex]
	}
	return parameters
}

// ListIdentityNames returns the names of the identity columns.
func (t *Table) ListIdentityNames() []string {
	names := make([]string, len(t.Identity))
	for identityIndex, columnIndex := range t.Identity {
		names[identityIndex] = t.Columns[columnIndex].Name
	}
	return names
}

// FormatColumnList returns the quoted names of Columns, separated by commas.
func (t *Table) FormatColumnList() string {
	names := make([]string, len(t.Columns))
	for columnIndex, column := range t.Columns {
		names[columnIndex] = column.Name
	}
	return sqltext.FormatColumnList("", names)
}

// FormatParkedName returns the name of the table that has the rows which a unique index refuses. Its columns are Columns.
func (t *Table) FormatParkedName() string { return fmt.Sprintf("pgrekey.parked_%d", t.Index) }

// FormatParkedDefinition returns the statements that create the table of FormatParkedName.
func (t *Table) FormatParkedDefinition() string {
	statements := fmt.Sprintf("CREATE TABLE %s AS SELECT %s FROM %s WITH NO DATA", t.FormatParkedName(), t.FormatColumnList(), t.QuotedName)
	if columns := t.listParkedIndexColumns(); len(columns) > 0 {
		statements += fmt.Sprintf(";\nCREATE INDEX ON %s (%s)", t.FormatParkedName(), sqltext.FormatColumnList("", columns))
	}
	return statements
}

// FormatParkedColumn returns the statement that adds column to the table of FormatParkedName, whose rows get initialLiteral.
func (t *Table) FormatParkedColumn(column *catalog.Column, initialLiteral string) string {
	return fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s %s DEFAULT %s",
		t.FormatParkedName(), sqltext.QuoteIdentifier(column.Name), column.TypeName, initialLiteral)
}

// FormatPublication returns the statement that adds the table to the move's publication.
func (t *Table) FormatPublication() string {
	return "ALTER PUBLICATION " + PublicationName + " ADD TABLE ONLY " + t.QuotedName
}

// HasAmbiguousAddedValue reports whether the result of FillAddedValues can have other bytes than the later changes of that row.
func (t *Table) HasAmbiguousAddedValue() bool {
	return slices.ContainsFunc(t.Columns, func(column catalog.Column) bool {
		return column.InitialValue != nil && !column.HasCanonicalBinaryFormat()
	})
}
