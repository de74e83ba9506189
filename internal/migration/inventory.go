package migration

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"reflect"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/preflight"
	"github.com/pgrekey/pgrekey/internal/sequence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

//go:embed relations.sql
var relationsQuery string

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
	// GuardedDefinition has what only pgrekey may change: the state of its triggers, and the interval of a sequence.
	GuardedDefinition string               `json:"guarded_definition"`
	Columns           map[string]attribute `json:"columns"`
	// Checks has the columns of each CHECK constraint, by its name.
	Checks map[string][]string `json:"checks"`
}

type attribute struct {
	// Identity changes when a column is replaced or retyped.
	Identity string `json:"identity"`
	// InitialText is the value in the rows that are older than the column. nil is NULL.
	InitialText *string `json:"initial_text"`
}

// inventory is one reading of one shard's catalogs.
type inventory struct {
	// relations is sorted by schema and name.
	relations []*relation
	byOID     map[uint32]*relation
	byName    map[string]*relation
	schema    *preflight.ShardSchema
	// createdSequences has the sequences that the previous inventory lacks.
	createdSequences []sequence.State
	// tables is read from the first shard only.
	tables []catalog.Table
}

// state is the schema at one point of the transaction.
type state struct {
	schema *shardmap.Schema
	// shards is in the order of Migration.shards.
	shards []*inventory
	// problems has those that the schema had before the migration, which do not refuse it.
	problems []preflight.Problem
}

func (m *Migration) getState() *state { return m.states[len(m.states)-1] }

// listProblems returns the findings of preflight. shardMap has the layouts.
func (s *state) listProblems(shardMap *shardmap.Map) []preflight.Problem {
	schemas := make([]*preflight.ShardSchema, len(s.shards))
	for shardIndex, shard := range s.shards {
		schemas[shardIndex] = shard.schema
	}
	return preflight.CheckSchema(shardMap.WithSchema(s.schema), schemas)
}

// isEqual reports whether no shard has other relations or definitions than in other.
func (s *state) isEqual(other *state) bool {
	for shardIndex, shard := range s.shards {
		if earlier := other.shards[shardIndex]; shard.schema.GetSum() != earlier.schema.GetSum() || !reflect.DeepEqual(shard.relations, earlier.relations) {
			return false
		}
	}
	return true
}

// readInventory reads the shard at shardIndex. previous is nil at the start of the migration.
func (m *Migration) readInventory(ctx context.Context, conn *pgx.Conn, shardIndex int, previous *state) (*inventory, error) {
	result := &inventory{}
	err := result.readRelations(ctx, conn)
	if err != nil {
		return nil, err
	}
	var createdSequences []string
	for _, present := range result.relations {
		if present.IsSequence && previous != nil && previous.shards[shardIndex].byOID[present.OID] == nil {
			createdSequences = append(createdSequences, present.Name)
		}
	}
	if len(createdSequences) > 0 {
		if result.createdSequences, err = sequence.ReadStates(ctx, conn, createdSequences...); err != nil {
			return nil, err
		}
	}
	if result.schema, err = preflight.InspectSchema(ctx, conn, m.shards[shardIndex], result.listAlteredReferenceTables(previous, shardIndex)); err != nil || shardIndex > 0 {
		return result, err
	}
	result.tables, err = catalog.ReadTables(ctx, conn, nil)
	return result, err
}

func (i *inventory) readRelations(ctx context.Context, conn *pgx.Conn) (err error) {
	if i.relations, err = catalog.Query(ctx, conn, relationsQuery, pgx.RowTo[*relation]); err != nil {
		return fmt.Errorf("read the relations: %w", err)
	}
	i.byOID, i.byName = map[uint32]*relation{}, map[string]*relation{}
	for _, present := range i.relations {
		i.byOID[present.OID], i.byName[present.Name] = present, present
	}
	return nil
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
