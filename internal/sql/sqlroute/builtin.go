package sqlroute

import (
	_ "embed"
	"regexp"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"
)

//go:embed builtin.txt
var builtinText string

// nameClass says what a name in pg_catalog is. The values are the first words of the lines of builtin.txt.
type nameClass string

const (
	classUnknown   nameClass = ""
	classRelation  nameClass = "relation"
	classAggregate nameClass = "aggregate"
	classSet       nameClass = "set"
	classVolatile  nameClass = "volatile"
	classScalar    nameClass = "scalar"
)

type builtinName struct {
	name       string
	isRelation bool
}

var getBuiltinClasses = sync.OnceValue(func() map[builtinName]nameClass {
	classes := make(map[builtinName]nameClass)
	for line := range strings.Lines(builtinText) {
		if words := strings.Fields(line); words[0] != "#" {
			class := nameClass(words[0])
			for _, name := range words[1:] {
				classes[builtinName{name, class == classRelation}] = class
			}
		}
	}
	return classes
})

// isCatalogRelation reports whether table names a system catalog or view.
func isCatalogRelation(table *pg.RangeVar) bool {
	if table.Schemaname == "" {
		return getBuiltinClasses()[builtinName{table.Relname, true}] == classRelation
	}
	return table.Schemaname == "pg_catalog" || table.Schemaname == "information_schema"
}

// getBuiltinName returns the last part of a qualified name that can refer to pg_catalog, or "".
func getBuiltinName(parts []*pg.Node) string {
	if len(parts) == 1 || len(parts) == 2 && getString(parts[0]) == "pg_catalog" {
		return getString(parts[len(parts)-1])
	}
	return ""
}

// refusedFunctions act on state of one shard or of one pooled connection.
var refusedFunctions = []struct {
	pattern      *regexp.Regexp
	reason, hint string
}{
	{advisoryFunctionPattern, "here the advisory lock would exist on only one shard", "Call it in a SELECT that has nothing else."},
	{
		regexp.MustCompile(`^set_config$`), "here it would change a setting of one pooled connection",
		"Call it with constants or parameters in a SELECT that has only set_config calls, or use SET.",
	},
	{regexp.MustCompile(`^setseed$`), "it changes the state of one pooled connection", "Generate the numbers in the application."},
	{regexp.MustCompile(`^(currval|lastval)$`), "it reads the state of one pooled connection", "Use INSERT ... RETURNING."},
	{regexp.MustCompile(`^setval$`), "each shard issues its own values of a sequence", "Use nextval, or send SELECT setval alone, with constants."},
	{
		regexp.MustCompile(`^((pg|txid)_current_snapshot|(pg_xact|txid)_status)$`),
		"a transaction ID has another meaning on each shard, also after a move has copied it",
		"Read a row that the transaction wrote, or use a queue table with FOR UPDATE SKIP LOCKED.",
	},
	{regexp.MustCompile(`^(lo_|loread$|lowrite$)`), "large objects are not sharded", "Use a bytea column."},
	{
		regexp.MustCompile(`^((query|table|cursor|schema|database)_to_xml|ts_stat$|ts_rewrite$)`),
		"it runs a query that the router cannot see", "Send the query itself.",
	},
	{
		regexp.MustCompile(`^pg_((cancel|terminate)_backend$|export_snapshot$|logical_|replication_origin_)`),
		"it acts on one shard's server", "Connect to the shard as the administrator.",
	},
}

// checkBuiltinFunction refuses a built-in function that cannot be exact on any route.
func checkBuiltinFunction(name string) *Error {
	if getBuiltinClasses()[builtinName{name: name}] == classUnknown {
		return nil
	}
	for _, refused := range refusedFunctions {
		if refused.pattern.MatchString(name) {
			return newRefusal(refused.hint, "function %s is not supported: %s", name, refused.reason)
		}
	}
	return nil
}
