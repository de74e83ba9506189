package sqlroute

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// SearchPath is a parsed search_path. It is comparable.
type SearchPath string

// searchPathSeparator cannot occur in an identifier.
const searchPathSeparator = "\x00"

// ParseSearchPath parses a value of search_path for the role user.
func ParseSearchPath(value, user string) SearchPath {
	var schemas []string
	isInQuotes := false
	items := strings.FieldsFunc(value, func(character rune) bool {
		isInQuotes = isInQuotes != (character == '"')
		return character == ',' && !isInQuotes
	})
	for _, item := range items {
		name := strings.TrimSpace(item)
		if parts, err := catalog.ParseQualifiedName(name); err == nil && len(parts) == 1 {
			name = parts[0]
		}
		if name == "$user" {
			name = user
		}
		schemas = append(schemas, name)
	}
	return SearchPath(strings.Join(schemas, searchPathSeparator))
}

type tableName struct{ schema, name string }

// namedRelation is what a relation's name stands for. With neither a table nor a view, the router does not serve it.
type namedRelation struct {
	table *catalog.Table
	view  *catalog.Relation
	// policies is nil without row-level security.
	policies         *hiddenSQL
	hasWriteOnlyRows bool
}

// schema is one value of shardmap.Map.Tables and catalog.Definitions, with the plans that were made for it.
type schema struct {
	// serial is higher for a later schema.
	serial      int64
	tables      []catalog.Table
	definitions *catalog.Definitions
	relations   map[tableName]namedRelation
	fanOuts     shardmap.FanOutCache
	// relationNames maps a name to whether it is that of reference tables only, in all schemas.
	relationNames   map[string]bool
	functions       map[string]*userFunction
	compositeFields map[string][]string
	// implicitCode is by catalog.ImplicitCode.Table, with the root table standing for a partition.
	implicitCode        map[string][]CodeEffects
	indivisibleTriggers map[string][]indivisibleTrigger
	// hasConstraintCommand is true if implicit code has SET CONSTRAINTS.
	hasConstraintCommand bool
	// hasDeferredQueryRead is true if a deferrable trigger calls current_query().
	hasDeferredQueryRead bool
	// generatedKeys is by the name of the root table.
	generatedKeys       map[string][]*generatedKey
	isAssignedByTrigger map[*generatedKey]bool
	unlistedKeys        map[string][]unlistedKey
	objects             map[string]catalog.Object
	rootNames           map[string][]string
	resolutionHash      uint64
	referencingColumns  map[tableColumn][]tableColumn
	locators            map[*catalog.Table][]locator
	// hasIDFunction is true if a function reads the transaction ID.
	hasIDFunction      bool
	domainTimeDefaults map[string]map[string]string
	// getSchemaAfterWrite returns the same schema without its deferrable locators.
	getSchemaAfterWrite func() *schema
	overrides           []catalog.Override
	typeCode            []typeCode
	// tablelessCode has the operators, casts and code of domains.
	tablelessCode []tablelessCode
	effects       effectIndex
	plans         planCache
	conversions   *conversionIndex
	// unprovedCode has the result of storedcode.FindUnprovedCode for the keys of each layout ID.
	unprovedCode sync.Map
}

var lastSchemaSerial atomic.Int64

func newSchema(tables []catalog.Table, definitions *catalog.Definitions) *schema {
	s := &schema{
		serial: lastSchemaSerial.Add(1),
		tables: tables, definitions: definitions, relations: map[tableName]namedRelation{}, relationNames: map[string]bool{}, functions: map[string]*userFunction{},
	}
	for index := range tables {
		s.relations[tableName{tables[index].Schema, tables[index].Name}] = namedRelation{table: &tables[index]}
	}
	for _, relation := range definitions.Relations {
		named := s.relations[tableName{relation.Schema, relation.Name}]
		if relation.ViewQuery != "" {
			named = namedRelation{view: &relation}
		}
		if relation.HasRowSecurity {
			named.policies, named.hasWriteOnlyRows = &hiddenSQL{}, relation.HasWriteOnlyRows
		}
		s.relations[tableName{relation.Schema, relation.Name}] = named
	}
	for name, named := range s.relations {
		isReference, isListed := s.relationNames[name.name]
		s.relationNames[name.name] = (isReference || !isListed) && named.table != nil && named.table.IsReference
	}
	s.overrides, s.compositeFields = definitions.Overrides, definitions.CompositeFields
	s.objects, s.rootNames, s.resolutionHash = definitions.Objects, mapRootNames(tables), hashResolution(definitions)
	s.domainTimeDefaults = definitions.DomainTimeDefaults
	s.locators = listLocators(tables, definitions.DeferrableForeignKeys)
	s.getSchemaAfterWrite = sync.OnceValue(func() *schema { return newSchemaAfterWrite(tables, definitions) })
	s.conversions = newConversionIndex(tables, definitions)
	s.addFunctions(definitions.Functions)
	s.addImplicitCode(definitions)
	s.indexDeferredModes()
	s.addUnlistedKeys()
	for _, relation := range definitions.Relations {
		if policies := s.relations[tableName{relation.Schema, relation.Name}].policies; policies != nil {
			policies.effects = scanCode(relation.PolicySQL)
			policies.tableName = sqltext.Identifier{relation.Schema, relation.Name}.Sanitize()
			policies.invokingSQL = strings.Join(slices.Sorted(maps.Values(relation.PolicyConditions)), ", ")
			s.scanHiddenSQL(policies, relation.PolicySQL, nil)
			policies.refusalCause = cmp.Or(policies.refusalCause, s.findTypeCode(contextQuery, relation.PolicySQL, relation.Name))
			policies.addEffectsOfCalls()
			policies.isSelfContained = policies.calledFunctions == nil && !policies.readsReferenceTable && !policies.callsNextval &&
				s.listTablelessCode(contextQuery, relation.PolicySQL, relation.Name) == nil
		}
	}
	return s
}

// findRelation returns what reference names, or the zero value.
func (s *schema) findRelation(reference *pg.RangeVar, searchPath SearchPath) namedRelation {
	if reference.Schemaname != "" {
		return s.relations[tableName{reference.Schemaname, reference.Relname}]
	}
	for schemaName := range strings.SplitSeq(string(searchPath), searchPathSeparator) {
		if named, isFound := s.relations[tableName{schemaName, reference.Relname}]; isFound {
			return named
		}
	}
	return namedRelation{}
}

// checkOverrides refuses a searchPath under which = or the name of a key type can differ from the built-in one, on which routing relies.
func (s *schema) checkOverrides(searchPath SearchPath) *Error {
	for _, override := range s.overrides {
		schemas := strings.Split(string(searchPath), searchPathSeparator)
		// The index of an omitted pg_catalog is -1, which is also its precedence.
		if index := slices.Index(schemas, override.Schema); index >= 0 && (!override.IsInCatalog || index < slices.Index(schemas, "pg_catalog")) {
			hint := "Drop it, or remove its schema from search_path."
			if override.IsInCatalog {
				hint = "Put pg_catalog first in search_path."
			}
			return newRefusal(hint, "%s takes precedence over the built-in one in this search_path, so the router cannot determine shard keys",
				override.Description)
		}
	}
	return nil
}
