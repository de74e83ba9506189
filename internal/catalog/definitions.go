package catalog

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/jackc/pgx/v5"
)

//go:embed definitions.sql
var definitionsQuery string

// Definitions has the objects through which a statement runs SQL that its own text does not contain.
type Definitions struct {
	Relations    []Relation     `json:"relations"`
	Functions    []Function     `json:"functions"`
	ImplicitCode []ImplicitCode `json:"implicit_code"`
	Overrides    []Override     `json:"overrides"`
}

// Override is an operator = on a key type, or a type with a key type's name, that PostgreSQL can select instead of the built-in one.
type Override struct {
	Schema      string `json:"schema"`
	Description string `json:"description"`
	// IsInCatalog is true if pg_catalog has an object with the same name and argument types, so that the order of search_path decides.
	IsInCatalog bool `json:"is_in_catalog"`
}

// ImplicitCode is an object that runs SQL although no statement names it. An expression of built-in functions alone is omitted.
type ImplicitCode struct {
	// Kind is, for example, "trigger", "rule", "default of column", "constraint" or "operator".
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Table is the result of Table.FormatName, or empty if the object belongs to no relation.
	Table string `json:"table"`
	SQL   string `json:"sql"`
	// IsDeferrable is true for a trigger that can run at the commit.
	IsDeferrable bool `json:"is_deferrable"`
}

// Relation describes a table of any kind, a partition or a view. Its SQL has schema-qualified names.
type Relation struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// ViewQuery and ViewColumns are empty unless the relation is a view.
	ViewQuery      string   `json:"view_query"`
	ViewColumns    []string `json:"view_columns"`
	HasRowSecurity bool     `json:"has_row_security"`
	// PolicySQL has the expressions of the policies, if HasRowSecurity.
	PolicySQL string `json:"policy_sql"`
}

// Function describes one overload of a function, procedure or aggregate that is not built in.
type Function struct {
	Name     string `json:"name"`
	Language string `json:"language"`
	// Extension is empty for a function of the application.
	Extension string `json:"extension"`
	// Body also has the defaults of the arguments. An aggregate's has calls of its support functions.
	Body          string `json:"body"`
	ArgumentCount int    `json:"argument_count"`
	IsAggregate   bool   `json:"is_aggregate"`
	ReturnsSet    bool   `json:"returns_set"`
	IsVolatile    bool   `json:"is_volatile"`
	IsImmutable   bool   `json:"is_immutable"`
	// TakesRow is true if the first argument is composite, so that row.name can call the function.
	TakesRow bool `json:"takes_row"`
}

// ReadDefinitions returns the same value on every shard that has the same schema.
func ReadDefinitions(ctx context.Context, conn *pgx.Conn) (*Definitions, error) {
	rows, err := Query(ctx, conn, definitionsQuery, pgx.RowTo[Definitions])
	if err != nil {
		return nil, fmt.Errorf("read the definitions of views and functions: %w", err)
	}
	return &rows[0], nil
}
