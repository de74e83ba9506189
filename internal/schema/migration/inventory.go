package migration

import (
	"cmp"
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

//go:embed relations.sql
var relationsQuery string

const schemaPrivilegesQuery = "SELECT ROW(nspname, nspowner, nspacl)::text FROM application_schema ORDER BY nspname"

// relation has what identifies a table or a sequence on one shard across DDL.
type relation struct {
	OID uint32 `json:"oid"`
	// Name is as from catalog.Table.FormatName.
	Name       string `json:"name"`
	IsSequence bool   `json:"is_sequence"`
	// FileNode changes when a table is rewritten.
	FileNode uint32 `json:"file_node"`
	// IsColumnType is true if a column, a domain or a range uses the table's row type.
	IsColumnType bool `json:"is_column_type"`
	// GuardedDefinition has what only pgrekey may change: the state of its triggers, and the class of a sequence.
	GuardedDefinition string               `json:"guarded_definition"`
	Columns           map[string]attribute `json:"columns"`
	// UnusedValue is the next value of a sequence that follows its attached shard's own scheme, if it is new or has been restarted.
	UnusedValue *int64 `json:"unused_value"`
	// Checks has the columns of each CHECK constraint, by its name.
	Checks map[string][]string `json:"checks"`
}

type attribute struct {
	// Identity changes when a column is replaced or retyped.
	Identity string `json:"identity"`
	// SequenceOID is the sequence of the column's default or identity, or 0.
	SequenceOID uint32 `json:"sequence_oid"`
	// InitialText is the value in the rows that are older than the column. nil is NULL.
	InitialText *string `json:"initial_text"`
}

// inventory is one reading of one shard's catalogs.
type inventory struct {
	// stamps was read before the other fields.
	stamps *introspect.Stamps
	// relations is sorted by schema and name.
	relations []*relation
	byOID     map[uint32]*relation
	byName    map[string]*relation
	schema    *preflight.ShardSchema
	// schemaPrivileges has the names, owners and privileges of the schemas, which decide what a search_path resolves to.
	schemaPrivileges []string
	// timeReaders is nil at the start of the migration.
	timeReaders []catalog.TimeReader
	// createdSequences has the sequences that the previous inventory lacks.
	createdSequences []sequence.State
	// tables is read from the first shard only.
	tables []catalog.Table
	// deferred is read from the first shard, during the copy of a move.
	deferred []deferredObject
}

// state is the schema at one point of the transaction.
type state struct {
	schema *shardmap.Schema
	// shards is in the order of Migration.shards.
	shards []*inventory
	// problems has those that the schema had before the migration, which do not refuse it.
	problems []refusal.Problem
}

func (m *Migration) getState() *state { return m.states[len(m.states)-1] }

// listProblems returns the findings of preflight. shardMap has the layouts.
func (s *state) listProblems(shardMap *shardmap.Map) []refusal.Problem {
	schemas := make([]*preflight.ShardSchema, len(s.shards))
	for shardIndex, shard := range s.shards {
		schemas[shardIndex] = shard.schema
	}
	return preflight.CheckSchema(shardMap.WithSchema(s.schema), schemas)
}

// isEqual reports whether no shard has other relations or definitions than in other.
func (s *state) isEqual(other *state) bool {
	for shardIndex, shard := range s.shards {
		if earlier := other.shards[shardIndex]; shard.schema.GetSum() != earlier.schema.GetSum() ||
			!reflect.DeepEqual(shard.relations, earlier.relations) || !slices.Equal(shard.schemaPrivileges, earlier.schemaPrivileges) {
			return false
		}
	}
	return true
}

// readInventory reads the shard at shardIndex. previous is nil at the start of the migration.
// Later the application waits for it, so it reads only the tables that can have changed since previous.
func (m *Migration) readInventory(ctx context.Context, conn *pgx.Conn, shardIndex int, previous *state) (*inventory, error) {
	earlier := &inventory{}
	if previous != nil {
		earlier = previous.shards[shardIndex]
	}
	result, reuse, err := earlier.refreshRelations(ctx, conn)
	if err != nil {
		return nil, err
	}
	if result.schemaPrivileges, err = introspect.QueryCatalog(ctx, conn, schemaPrivilegesQuery, pgx.RowTo[string]); err != nil {
		return nil, err
	}
	var createdSequences []string
	for _, present := range result.relations {
		if present.IsSequence && previous != nil && earlier.byOID[present.OID] == nil {
			createdSequences = append(createdSequences, present.Name)
		}
	}
	if len(createdSequences) > 0 {
		if result.createdSequences, err = sequence.ReadStates(ctx, conn, createdSequences...); err != nil {
			return nil, err
		}
	}
	if previous != nil {
		result.timeReaders, err = storedtime.ListReaders(ctx, conn)
	}
	if err != nil {
		return nil, err
	}
	shard := m.shards[shardIndex]
	result.schema, err = preflight.InspectSchema(ctx, conn, shard, result.listAlteredReferenceTables(previous, shardIndex), reuse, earlier.schema)
	// The application waits for these queries. The other shards of a layout only have to show the same digests as its first.
	if err != nil || shard != m.shardMap.FindLayout(shard).Shards[0] {
		return result, err
	}
	if err := cmp.Or(result.schema.ReadDefinitions(ctx, conn), result.schema.ReadUnsupported(ctx, conn)); err != nil || shardIndex > 0 {
		return result, err
	}
	result.tables, err = introspect.RefreshTables(ctx, conn, reuse, earlier.tables)
	if err == nil && isCopying(m.shardMap) {
		result.deferred, err = introspect.QueryCatalog(ctx, conn, deferredQuery, pgx.RowToStructByPos[deferredObject])
	}
	return result, err
}

// refreshRelations returns an inventory with only the present stamps and relations, and what it can reuse of i.
func (i *inventory) refreshRelations(ctx context.Context, conn *pgx.Conn) (*inventory, *introspect.Reuse, error) {
	stamps, err := introspect.ReadStamps(ctx, conn)
	if err != nil {
		return nil, nil, err
	}
	reuse := stamps.FindReuse(i.stamps)
	changed, err := introspect.QueryChanges(ctx, conn, reuse, relationsQuery, pgx.RowTo[*relation])
	if err != nil {
		return nil, nil, fmt.Errorf("read the relations: %w", err)
	}
	result := &inventory{
		stamps: stamps, byOID: map[uint32]*relation{}, byName: map[string]*relation{},
		relations: introspect.MergeRelations(reuse, i.relations, changed, func(element **relation) string { return (*element).Name }),
	}
	for _, present := range result.relations {
		result.byOID[present.OID], result.byName[present.Name] = present, present
	}
	return result, reuse, nil
}

// updateRelations replaces the relations with the present ones. It keeps the stamps, because the other fields are as old as those.
func (i *inventory) updateRelations(ctx context.Context, conn *pgx.Conn) error {
	present, _, err := i.refreshRelations(ctx, conn)
	if err == nil {
		i.relations, i.byOID, i.byName = present.relations, present.byOID, present.byName
	}
	return err
}

// hasRewrittenTable reports whether a table or a column of earlier has been dropped, replaced or rewritten.
func (i *inventory) hasRewrittenTable(earlier *inventory) bool {
	for _, before := range earlier.relations {
		after := i.byOID[before.OID]
		if after == nil || after.FileNode != before.FileNode {
			return true
		}
		for name, column := range before.Columns {
			if after.Columns[name].Identity != column.Identity {
				return true
			}
		}
	}
	return false
}

func (i *inventory) hasSameCode(other *inventory) bool {
	return i.schema.GetSum() == other.schema.GetSum() && slices.Equal(i.timeReaders, other.timeReaders)
}

// getOID returns 0 if the shard has no relation called name.
func (i *inventory) getOID(name string) uint32 {
	if found := i.byName[name]; found != nil {
		return found.OID
	}
	return 0
}

// listAlteredReferenceTables returns the reference tables whose rows DDL may have changed since previous, under their present names.
func (i *inventory) listAlteredReferenceTables(previous *state, shardIndex int) (altered []catalog.Table) {
	if previous == nil {
		return nil
	}
	for _, table := range previous.schema.Tables {
		earlier := previous.shards[shardIndex].byName[table.FormatName()]
		if !table.IsReference || earlier == nil {
			continue
		}
		if present := i.byOID[earlier.OID]; present != nil && !reflect.DeepEqual(present, earlier) {
			parts, _ := catalog.ParseQualifiedName(present.Name) // The query has quoted both parts.
			table.Schema, table.Name = parts[0], parts[1]
			altered = append(altered, table)
		}
	}
	return altered
}
