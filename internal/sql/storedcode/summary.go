// Package storedcode describes triggers, rules and the other SQL that a schema stores, with PostgreSQL's own parsers.
//
// An Analyzer reduces one catalog.ImplicitCode, with every function and view that it reaches, to a Summary. Proofs such as
// FindUnprovedCode read only summaries. The analyzer accepts the constructs that it knows: any other sets Summary.UnknownCause
// or yields the zero Value, and neither proves anything. See journal/decisions/stored-code.md.
package storedcode

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// Summary is what one catalog.ImplicitCode can do, on any path and through any chain of calls and views.
// It omits the triggers and foreign key actions that its writes fire.
type Summary struct {
	Code catalog.ImplicitCode
	// Table is nil unless the code belongs to a table.
	Table *catalog.Table
	// IsRowTrigger is true for a trigger FOR EACH ROW.
	IsRowTrigger bool
	Accesses     []*Access
	// OtherRelations has the names of the used relations that are neither tables nor views of the application, such as system catalogs.
	OtherRelations []string
	Calls          []Call
	// HasExceptionHandler is true if a block has an EXCEPTION clause.
	HasExceptionHandler bool
	// ChangesSetting is true if the code has SET, RESET or a call of set_config.
	ChangesSetting bool
	// AssignedFields has the fields of any record that the code assigns, and "" if it assigns a whole variable.
	// ReadNames has the last part of each name that an expression reads, which is "" for *. It omits a trigger's RETURN NEW.
	AssignedFields, ReadNames []string
	// NewRow is the row that the code gets as NEW, and ResultRow the one that a trigger returns, with its assigned fields.
	NewRow, ResultRow *Row
	// TimeConversion is complete also with an UnknownCause, except for dynamic SQL and other languages.
	TimeConversion TimeConversion
	// UnknownCause completes the sentence "it ...". Unless it is empty, the other fields can be incomplete.
	UnknownCause string
}

// IsIdempotent reports whether a second run for the same row only replaces the results of the first, as for updated_at.
func (s *Summary) IsIdempotent() bool {
	readsAssignedField := s.AssignedFields != nil && slices.ContainsFunc(s.ReadNames, func(name string) bool {
		return name == "" || name == "new" || name == "old" || slices.Contains(s.AssignedFields, name)
	})
	return s.UnknownCause == "" && !readsAssignedField && !slices.Contains(s.AssignedFields, "") &&
		!slices.ContainsFunc(s.Accesses, func(access *Access) bool { return access.Event != "" || !access.Table.IsReference })
}

// Call is one function that the code can call.
type Call struct {
	Name string
	// Function is nil for a built-in function.
	Function *catalog.Function
}

// Access is one occurrence of a table in a statement.
type Access struct {
	Table *catalog.Table
	// Event is empty for a read.
	Event catalog.Event
	// Location is "function NAME" or "view NAME", or empty for the code's own SQL.
	Location string
	// Equalities has, by column, the values that the column equals in every row that affects the statement. An insert has none.
	Equalities map[string][]Value
	// InsertedRow has the supplied columns of an insert.
	InsertedRow *Row
	// ArbiterIndexes has the indexes that the ON CONFLICT clause of an insert can search.
	ArbiterIndexes []catalog.UniqueIndex
	// AssignedColumns has the targets of a SET clause, also that of ON CONFLICT.
	AssignedColumns []string
}

// Value is the origin of an expression's result: an unchanged copy of Field of Row. The zero Value stands for any other result.
type Value struct {
	Row   *Row
	Field string
	// CastTypes has the names of the types to which the copy, or the column that it is compared with, is converted.
	CastTypes []string
	// composite is set if the result can be a whole row.
	composite *tuple
	// document is set if the result is a JSON object or null. It has the members that are named after the columns of Summary.Table, in their order.
	document *tuple
	// valueType is zero if the field's type applies.
	valueType valueType
}

// Row is a group of fields whose values belong together. It is an input row, a row of Access, or else any one of Versions.
type Row struct {
	// IsInput is true for a row of Summary.Table for which the code runs: NEW, OLD, or a row of a transition table.
	IsInput bool
	Access  *Access
	// Versions has each assignment to a variable, each call of a function for its arguments, or each branch of a query.
	Versions []*Version
	// FieldTypes has the declared types of each field.
	FieldTypes map[string][]string
	// variableType is set for the fields of a variable. It has the variable's type, or "" if that is unknown.
	variableType *string
}

// Version has the fields of a Row that are assigned together. The others keep their values, unless IsOpen.
type Version struct {
	Fields map[string]Value
	// IsOpen is true if the other fields can get any value.
	IsOpen bool
}
