package catalog

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// Definitions has the objects through which a statement runs SQL that its own text does not contain.
type Definitions struct {
	Relations    []Relation     `json:"relations"`
	Functions    []Function     `json:"functions"`
	ImplicitCode []ImplicitCode `json:"implicit_code"`
	// ForeignKeyActions omits NO ACTION and RESTRICT.
	ForeignKeyActions []ForeignKeyAction `json:"foreign_key_actions"`
	Overrides         []Override         `json:"overrides"`
	// DeferrableForeignKeys has the names of those constraints, by Table.FormatName.
	DeferrableForeignKeys map[string][]string `json:"deferrable_foreign_keys"`
	// CompositeFields has the fields of each composite type, by its Column.TypeName.
	CompositeFields map[string][]string `json:"composite_fields"`
	// TimeDomains has the unqualified names of the domains over date and time types.
	TimeDomains []string `json:"time_domains"`
	// TimeTypes has the domains, ranges and composite types with a date or time as a component. It omits the row types of relations.
	TimeTypes []TimeType `json:"time_types"`
	// DomainTimeDefaults has, by name and schema, the default of each domain that reads the time or calls a user's function.
	// Any other type with such a name has an empty string.
	DomainTimeDefaults map[string]map[string]string `json:"domain_time_defaults"`
	// TypeCode has an element for each operator and cast of ImplicitCode, and for each default and check of a domain with a user's function.
	TypeCode []TypeCode `json:"type_code"`
	// OwnerLimits is by ImplicitCode.LimitedOwner.
	OwnerLimits map[string]OwnerLimits `json:"owner_limits"`
	// Objects is by unqualified name. Only routers read it.
	Objects map[string]Object `json:"objects,omitempty"`
}

// TypeCodeName is the key of the Object that stands for all operators, casts, domains and overloads of built-in functions.
const TypeCodeName = "::"

// TimeType is an element of Definitions.TimeTypes.
type TimeType struct {
	// Name is unqualified.
	Name string `json:"name"`
	// Fields is nil unless the type is composite.
	Fields []Argument `json:"fields"`
}

// Object stands for the tables, views, sequences and functions that have one name.
type Object struct {
	// Digest changes with anything that a router must know before it writes through the object.
	Digest string `json:"digest"`
	// ReachedSQL names the objects that such a write can use in turn.
	ReachedSQL string `json:"reached_sql"`
	// ReadDigest and ReadSQL cover only the views, policies and functions, so a read works while shards differ in a trigger or an index.
	ReadDigest string `json:"read_digest"`
	ReadSQL    string `json:"read_sql"`
	// RelationSchema is empty unless the name has exactly one relation, without partitions, and no function.
	RelationSchema string `json:"relation_schema"`
}

// SelectColumnHashes returns the results of pgrekey.hash_column in o.ReadDigest that belong to one of names.
func (o Object) SelectColumnHashes(names []string) (hashes []string) {
	_, suffixes, _ := strings.Cut(o.ReadDigest, "|")
	_, columns, _ := strings.Cut(suffixes, "|")
	prefixes := make([]string, len(names))
	for index, name := range names {
		sum := sha256.Sum256([]byte(name))
		prefixes[index] = hex.EncodeToString(sum[:4])
	}
	for hash := range strings.SplitSeq(columns, ",") {
		if slices.Contains(prefixes, hash[:len(hash)/2]) {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// The values of TypeCode.CastContext for a cast that needs no syntax.
const (
	CastAssignment = "a"
	CastImplicit   = "i"
)

// TypeCode says which SQL can call an operator, a cast or the code of a domain.
type TypeCode struct {
	// Kind and Name are those of the ImplicitCode.
	Kind string `json:"kind"`
	Name string `json:"name"`
	// CastContext is pg_cast.castcontext. It is CastImplicit for the check of a domain that another type contains, and else empty.
	CastContext string `json:"cast_context"`
	// TypeSources has the unqualified names of the types, relations and functions through which SQL can get an operand's type.
	// It is nil if SQL needs none of them.
	TypeSources []string `json:"type_sources"`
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
	// Events has the writes to Table that can run the code.
	Events []Event `json:"events"`
	// IsDeferrable is true for a trigger that can run at the commit.
	IsDeferrable        bool `json:"is_deferrable"`
	IsInitiallyDeferred bool `json:"is_initially_deferred"`
	// HasImmediateNamesake is true if a deferrable, initially immediate constraint of the schema has the trigger's name.
	HasImmediateNamesake bool `json:"has_immediate_namesake"`
	// IsBeforeRow is true for a trigger that is BEFORE and FOR EACH ROW.
	IsBeforeRow bool `json:"is_before_row"`
	// ColumnList has the columns of a trigger's UPDATE OF.
	ColumnList []string `json:"column_list"`
	// TransitionTables has the names in the REFERENCING clause of a trigger.
	TransitionTables []string `json:"transition_tables"`
	// LimitedOwner is set for the code that runs whenever a row is stored, unless its owner has the rights of every relation's owner.
	LimitedOwner string `json:"limited_owner"`
}

// OwnerLimits says what the owner of a table or a domain cannot do.
type OwnerLimits struct {
	// ForbiddenNames has the Table.FormatName of the relations of which it cannot read every row, and the unqualified
	// names of other owners' sequences and of the SECURITY DEFINER functions that it cannot call.
	ForbiddenNames []string `json:"forbidden_names"`
	// UnwritableNames has the Table.FormatName of the relations on which it lacks INSERT, UPDATE or DELETE, or is subject to policies.
	UnwritableNames []string `json:"unwritable_names"`
}

// Relation describes a table of any kind, a partition or a view. Its SQL has schema-qualified names.
type Relation struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// Columns and GeneratedKeys are those of a table. Unlike the map, they include the effects of DDL without a router.
	Columns       []string       `json:"columns"`
	GeneratedKeys []GeneratedKey `json:"generated_keys"`
	// ColumnTypesHash changes with the type of any column.
	ColumnTypesHash string `json:"column_types_hash"`
	// ViewQuery and ViewColumns are empty unless the relation is a view.
	ViewQuery      string   `json:"view_query"`
	ViewColumns    []string `json:"view_columns"`
	HasRowSecurity bool     `json:"has_row_security"`
	// HasWriteOnlyRows is true if its policies can let a role update or delete a row that it cannot select.
	HasWriteOnlyRows bool `json:"has_write_only_rows"`
	// PolicySQL has the expressions of the policies, if HasRowSecurity.
	PolicySQL string `json:"policy_sql"`
	// PolicyConditions has the USING expression of each policy by its name, if HasRowSecurity.
	PolicyConditions map[string]string `json:"policy_conditions"`
	// Defaults has, by column, the SQL of each default, which is empty for an identity column.
	Defaults map[string]string `json:"defaults"`
	// IdentitySequences has, by column, the qualified name of each identity column's sequence.
	IdentitySequences map[string]string `json:"identity_sequences,omitempty"`
	// TimeDefaults has, by column, the SQL of each default that reads the transaction's or the statement's time.
	TimeDefaults map[string]string `json:"time_defaults"`
	// TimeCheckSQL has the expressions of the check constraints that read the time, including those of its columns' domains.
	TimeCheckSQL string `json:"time_check_sql"`
	// UnreadableColumns has, for each role that may read or change rows but not select every column, the columns that it may not.
	UnreadableColumns map[string][]string `json:"unreadable_columns"`
	// HasColumnPrivileges is true if a role may insert only some of the columns.
	HasColumnPrivileges bool `json:"has_column_privileges"`
	// GrantsAccess is true for a view that a role may read without the right to read its relations.
	GrantsAccess bool `json:"grants_access"`
	// IsDefinerView is true for a view without security_invoker, which reads its relations with the rights of its owner.
	IsDefinerView bool `json:"is_definer_view"`
}

// GeneratedKey is a unique or exclusion index. GeneratedColumn is what Table.FindGeneratedColumn would return, or empty.
type GeneratedKey struct {
	Name            string   `json:"name"`
	Columns         []string `json:"columns"`
	GeneratedColumn string   `json:"generated_column"`
	// UsesOtherColumns is true if an expression, a predicate or an exclusion operator can read more than Columns.
	UsesOtherColumns bool `json:"uses_other_columns,omitempty"`
}

// Function describes one overload of a function, procedure or aggregate that is not built in.
type Function struct {
	Schema   string `json:"schema"`
	Name     string `json:"name"`
	Language string `json:"language"`
	// Extension is empty for a function of the application.
	Extension string `json:"extension"`
	// Body also has the defaults of the arguments. An aggregate's has calls of its support functions.
	Body          string `json:"body"`
	ArgumentCount int    `json:"argument_count"`
	IsAggregate   bool   `json:"is_aggregate"`
	ReturnsSet    bool   `json:"returns_set"`
	IsDefiner     bool   `json:"is_definer"`
	IsVolatile    bool   `json:"is_volatile"`
	IsImmutable   bool   `json:"is_immutable"`
	IsTrigger     bool   `json:"is_trigger"`
	// TakesTime is true if an argument has a date or time type.
	TakesTime bool `json:"takes_time"`
	// ResolvesNamesLate is true if search_path at the time of a call selects the functions that Body names.
	ResolvesNamesLate bool `json:"resolves_names_late"`
	// HasOwnSearchPath is true if the function sets a search_path that does not start with pgrekey_override, pg_catalog.
	HasOwnSearchPath bool `json:"has_own_search_path"`
	// TakesRow is true if the first argument accepts a row, so that row.name can call the function.
	TakesRow bool `json:"takes_row"`
	// ScalarArguments has the name and the $n of each argument that is not composite.
	ScalarArguments []string `json:"scalar_arguments"`
	// ResultColumns has the names of the output arguments, or the fields of a composite result.
	ResultColumns []string `json:"result_columns"`
	// Arguments includes the output arguments.
	Arguments []Argument `json:"arguments"`
	// ResultTypeName is the type of the result, or of each of its rows.
	ResultTypeName string `json:"result_type_name"`
	// DefaultSQL is the start of Body that has the defaults of the arguments.
	DefaultSQL string `json:"default_sql"`
}

// Argument describes one argument of a function.
type Argument struct {
	// Name can be empty.
	Name     string `json:"name"`
	TypeName string `json:"type_name"`
	// Mode is an element of pg_proc.proargmodes, or empty if all arguments are inputs.
	Mode string `json:"mode"`
}
