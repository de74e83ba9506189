// Package catalog describes the application's tables and reads them from PostgreSQL's catalogs.
package catalog

import (
	"cmp"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// Table describes one table. It contains no value that differs between shards, such as a user-defined OID.
type Table struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// IsReference is true if every shard has a full copy.
	IsReference bool `json:"is_reference,omitempty"`
	// IsPartitioned is true for a table without rows of its own. Each of its partitions is a Table too.
	IsPartitioned bool `json:"is_partitioned,omitempty"`
	// Root is the FormatName of the top-level table of a partition, and otherwise empty.
	Root string `json:"root,omitempty"`
	// HasRules is true if the table has a rewrite rule.
	HasRules bool `json:"has_rules,omitempty"`
	// HasUnloggedRows is true if the table or one of its partitions is unlogged or foreign.
	HasUnloggedRows bool `json:"has_unlogged_rows,omitempty"`
	// HasInsertCode is true if the table has a trigger or a rule for INSERT.
	HasInsertCode bool `json:"has_insert_code,omitempty"`
	// HasBeforeUpdateTrigger is true if the table has a trigger BEFORE UPDATE FOR EACH ROW.
	HasBeforeUpdateTrigger bool `json:"has_before_update_trigger,omitempty"`
	// HasTimeWriter is true if the table has a trigger that calls moddatetime, or a check that reads the time.
	HasTimeWriter bool `json:"has_time_writer,omitempty"`
	// Columns is in attribute order and omits dropped columns.
	Columns []Column `json:"columns"`
	// PrimaryKey names the columns of the primary key or, without one, of a
	// total unique index on NOT NULL columns. It is empty if the table has neither. A
	// deferrable one does not count, nor one with a generated column, which the log omits.
	PrimaryKey    []string      `json:"primary_key,omitempty"`
	UniqueIndexes []UniqueIndex `json:"unique_indexes,omitempty"`
	ForeignKeys   []ForeignKey  `json:"foreign_keys,omitempty"`
}

// Column describes one column.
type Column struct {
	Name string `json:"name"`
	// TypeName is the schema-qualified SQL name of the type, with its modifier.
	TypeName string `json:"type_name"`
	// BuiltInTypeOID is the OID of the type, or 0 for a user-defined type.
	BuiltInTypeOID uint32 `json:"built_in_type_oid,omitempty"`
	// KeyType is empty if the column cannot be part of a shard key.
	KeyType keyspace.Type `json:"key_type,omitempty"`
	// EqualityOperator is the SQL of the type's equality operator, unless that is = of pg_catalog.
	EqualityOperator string `json:"equality_operator,omitempty"`
	// EnumTypeName is the base type of a domain over an enum, which has no operators of its own.
	EnumTypeName string `json:"enum_type_name,omitempty"`
	// BaseTypeName is the name of the type under a domain, without a modifier. It is empty for any other type.
	BaseTypeName string `json:"base_type_name,omitempty"`
	// UsesTextFormat is true if the type has no binary format, or one that alters or refuses some values.
	UsesTextFormat bool `json:"uses_text_format,omitempty"`
	IsNullable     bool `json:"is_nullable,omitempty"`
	// IsToastable is true if a value can be stored out of line.
	IsToastable bool `json:"is_toastable,omitempty"`
	// IsGenerated is true for GENERATED ALWAYS AS (expression).
	IsGenerated bool `json:"is_generated,omitempty"`
	// IsVirtual is true for a generated column that is not stored.
	IsVirtual bool `json:"is_virtual,omitempty"`
	// GenerationSQL is the expression of a generated column.
	GenerationSQL string `json:"generation_sql,omitempty"`
	// IsAlwaysIdentity is true for GENERATED ALWAYS AS IDENTITY.
	IsAlwaysIdentity bool `json:"is_always_identity,omitempty"`
	// HasDefault is true if omitting the column in an INSERT can store a value other than NULL.
	HasDefault bool `json:"has_default,omitempty"`
	// HasUniqueDefault is true if the default is a sequence value or a generated UUID.
	HasUniqueDefault bool `json:"has_unique_default,omitempty"`
	// IsAdded is true if a migration added the column during a move, so that earlier changes in the log lack it.
	IsAdded bool `json:"is_added,omitempty"`
	// InitialValue is what every row had when the column was added, in binary format. nil is NULL.
	InitialValue []byte `json:"initial_value,omitzero"`
}

// UniqueIndex describes a unique index, including that of a primary key or unique constraint, or an exclusion constraint.
type UniqueIndex struct {
	Name string `json:"name"`
	// Columns names the key columns that are plain columns and are compared for equality.
	Columns []string `json:"columns"`
	// Expressions has the SQL of every key column or expression, in index order.
	Expressions []string `json:"expressions"`
	// Operators has the SQL of the operator of each expression. It is nil if all are = of pg_catalog.
	Operators []string `json:"operators,omitempty"`
	// Predicate is the SQL condition of a partial index, or empty.
	Predicate        string `json:"predicate,omitempty"`
	NullsNotDistinct bool   `json:"nulls_not_distinct,omitempty"`
	IsDeferrable     bool   `json:"is_deferrable,omitempty"`
	IsExclusion      bool   `json:"is_exclusion,omitempty"`
	// IsInherited is true for a partition's part of an index of the partitioned table.
	IsInherited bool `json:"is_inherited,omitempty"`
	// IsAssumed is true for a generated key whose supplied values the routers do not check, because of --assume-unique.
	IsAssumed bool `json:"is_assumed,omitempty"`
	// IsUnchecked is true until the next plan for an index without the shard key that release 0.1.0 accepted. Two shards can have one value.
	IsUnchecked bool `json:"is_unchecked,omitempty"`
}

// ForeignKey describes a foreign key constraint.
type ForeignKey struct {
	Name    string   `json:"name"`
	Columns []string `json:"columns"`
	// ReferencedTable is the result of Table.FormatName.
	ReferencedTable   string   `json:"referenced_table"`
	ReferencedColumns []string `json:"referenced_columns"`
	// IsUnvalidated is true for NOT VALID and NOT ENFORCED, so rows can violate the constraint.
	IsUnvalidated bool `json:"is_unvalidated,omitempty"`
}

// FormatName returns the quoted, schema-qualified name. It identifies the table in the shard map.
func (t *Table) FormatName() string {
	return sqltext.Identifier{t.Schema, t.Name}.Sanitize()
}

// GetRootName returns Root for a partition, and FormatName for any other table.
func (t *Table) GetRootName() string { return cmp.Or(t.Root, t.FormatName()) }

// IsKeyless reports whether only the values of all its columns identify a row, and identical rows may exist.
func (t *Table) IsKeyless() bool { return len(t.PrimaryKey) == 0 }

// FindColumn returns the column called name, or nil.
func (t *Table) FindColumn(name string) *Column {
	index := slices.IndexFunc(t.Columns, func(column Column) bool { return column.Name == name })
	if index < 0 {
		return nil
	}
	return &t.Columns[index]
}

// ListStoredColumns returns the columns that COPY and logical decoding carry: all but the generated ones.
func (t *Table) ListStoredColumns() []Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(column Column) bool { return column.IsGenerated })
}

// HasForeignKeyTo reports whether a foreign key of t refers to referenced.
func (t *Table) HasForeignKeyTo(referenced *Table) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(key ForeignKey) bool { return key.ReferencedTable == referenced.FormatName() })
}

// HasVariableLengthKey reports whether the order of PrimaryKey can depend on a collation, whose change makes its index miss rows.
func (t *Table) HasVariableLengthKey() bool {
	return slices.ContainsFunc(t.PrimaryKey, func(name string) bool { return t.FindColumn(name).IsToastable })
}
