package shardmap

import (
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// Migration is the record of a transaction with DDL, from its first DDL statement until the map has its outcome.
type Migration struct {
	// ID is the epoch at which the migration was recorded.
	ID int64 `json:"id"`
	// User is the client's role.
	User string `json:"user"`
	// IndexBuild is nil unless the migration is a CREATE INDEX CONCURRENTLY.
	IndexBuild *IndexBuild `json:"index_build,omitempty"`
	// HasWaitedForLock is true once a statement has timed out behind another transaction, such as that of a verification.
	HasWaitedForLock bool `json:"has_waited_for_lock,omitempty"`
	// Proposal is set before the transaction commits on any shard. It excludes IsAborted.
	Proposal *Schema `json:"proposal,omitempty"`
	// IsAborted is true if the transaction must not commit.
	IsAborted bool `json:"is_aborted,omitempty"`
}

// IndexBuild identifies the index that an aborted migration leaves behind.
type IndexBuild struct {
	// Table is a quoted, schema-qualified name.
	Table string `json:"table"`
	// EarlierIndexes names the indexes that the table had before.
	EarlierIndexes []string `json:"earlier_indexes"`
}

// Schema has the parts of a Map that a migration changes.
type Schema struct {
	Tables      []catalog.Table `json:"tables"`
	Sequences   []Sequence      `json:"sequences"`
	CheckedCode []string        `json:"checked_code,omitzero"`
	// TableVersions is as in Map.
	TableVersions map[string]int64 `json:"table_versions,omitempty"`
	// SingleCutReasons is as in Move.
	SingleCutReasons []string `json:"single_cut_reasons,omitempty"`
	// Layouts is in the order of Map.ListLayouts.
	Layouts []LayoutKeys `json:"layouts"`
}

// LayoutKeys has the fields of a Layout that name tables.
type LayoutKeys struct {
	TableKeys map[string]keyspace.Key `json:"table_keys"`
	Lookups   []LookupIndex           `json:"lookups,omitempty"`
}

// IsSchemaChanging reports whether the shards may already have the schema of a migration that m lacks.
func (m *Map) IsSchemaChanging() bool { return m.Migration != nil && m.Migration.Proposal != nil }

// ListLayouts returns Current and, during a move, its target.
func (m *Map) ListLayouts() []*Layout {
	if m.Move == nil {
		return []*Layout{m.Current}
	}
	return []*Layout{m.Current, m.Move.Target}
}

// ListShards returns a new slice with the shards of Current and then, during a move, those of its target.
func (m *Map) ListShards() (shards []string) {
	for _, layout := range m.ListLayouts() {
		shards = append(shards, layout.Shards...)
	}
	return shards
}

// GetSchema returns the schema of m, which shares its contents.
func (m *Map) GetSchema() *Schema {
	schema := &Schema{Tables: m.Tables, Sequences: m.Sequences, CheckedCode: m.CheckedCode, TableVersions: m.TableVersions}
	for _, layout := range m.ListLayouts() {
		schema.Layouts = append(schema.Layouts, LayoutKeys{TableKeys: layout.TableKeys, Lookups: layout.Lookups})
	}
	if m.Move != nil {
		schema.SingleCutReasons = m.Move.SingleCutReasons
	}
	return schema
}

// WithSchema returns a shallow copy of m that has schema. It does not modify m.
func (m *Map) WithSchema(schema *Schema) *Map {
	result := *m
	result.Tables, result.Sequences, result.Current = schema.Tables, schema.Sequences, new(*m.Current)
	result.CheckedCode, result.TableVersions = schema.CheckedCode, schema.TableVersions
	if m.Move != nil {
		result.Move = new(*m.Move)
		result.Move.Target, result.Move.SingleCutReasons = new(*m.Move.Target), schema.SingleCutReasons
	}
	for index, layout := range result.ListLayouts() {
		layout.TableKeys, layout.Lookups = schema.Layouts[index].TableKeys, schema.Layouts[index].Lookups
	}
	return &result
}
