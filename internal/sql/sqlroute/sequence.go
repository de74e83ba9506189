package sqlroute

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const nextvalName = "nextval"

// ReadsSequence reports whether the statement can call nextval and is not a write. The commit of a
// write makes its values durable. Other values can be issued again after a crash or a failover.
func (p *Plan) ReadsSequence() bool {
	return p.query != nil && p.query.callsNextval && (p.Kind == KindRead || p.Kind == KindLockingRead || p.Kind == KindAnyShard)
}

// needsOwner reports whether a statement without sharded tables must run on a shard that owns a range.
// Another shard can have stale reference rows, and sequence values that have been given to others.
func (p *Plan) needsOwner() bool { return p.query.readsReferenceTable || p.query.callsNextval }

// sequenceNamePattern captures the last part of a name that ends a string constant or a parameter.
var sequenceNamePattern = regexp.MustCompile(`(?:"([^"]+)"|([^\s.'"]+))(?:'|$)`)

// addSequenceTexts records the SQL that hidden reaches, if it calls nextval.
func (a *analyzer) addSequenceTexts(hidden *hiddenSQL) {
	if !hidden.callsNextval {
		return
	}
	reachedSQL, isReached := slices.Clone(hidden.texts), map[*userFunction]bool{}
	for _, called := range hidden.calledFunctions {
		called.markReached(map[string]bool{}, isReached)
	}
	for function := range isReached {
		reachedSQL = append(reachedSQL, function.texts...)
	}
	for _, sql := range reachedSQL {
		a.dependence.sequenceTexts = append(a.dependence.sequenceTexts, []byte(maskTimeWrappers(sql)))
	}
}

// findSequenceShard returns the shardmap.Map.SequenceShards element of a sequence that the statement names for nextval, or "".
// Any other shard can return a value that has been issued.
func (p *Plan) findSequenceShard(shardMap *shardmap.Map, request *Request) string {
	if !p.query.callsNextval || len(shardMap.SequenceShards) == 0 {
		return ""
	}
	return findSequenceShard(shardMap, p.collectSequenceNames(request))
}

// findSequenceShard is the method for the sequences whose unqualified names are in isNamed.
func findSequenceShard(shardMap *shardmap.Map, isNamed map[string]bool) string {
	for _, name := range slices.Sorted(maps.Keys(shardMap.SequenceShards)) {
		parts, _ := catalog.ParseQualifiedName(name) // The map has quoted both parts.
		// A plan adds a sequence that has been made disjoint since.
		if isNamed[parts[1]] && !slices.ContainsFunc(shardMap.Sequences, func(other shardmap.Sequence) bool { return other.Name == name }) {
			return shardMap.SequenceShards[name]
		}
	}
	return ""
}

// collectSequenceNames returns the set of unqualified names that the statement can pass to nextval.
func (p *Plan) collectSequenceNames(request *Request) map[string]bool {
	return collectQuotedNames(slices.Concat([][]byte{[]byte(p.SQL)}, request.Values, p.query.dependence.sequenceTexts)...)
}

func collectQuotedNames(texts ...[]byte) map[string]bool {
	isNamed := map[string]bool{}
	for _, text := range texts {
		for _, match := range sequenceNamePattern.FindAllSubmatch(text, -1) {
			isNamed[string(match[1])+strings.ToLower(string(match[2]))] = true
		}
	}
	return isNamed
}

// substituteSequenceView redirects a reference to a system view of sequences to its copy with the declared increments.
func (a *analyzer) substituteSequenceView(reference *pg.RangeVar) {
	if isSequenceView(cmp.Or(reference.Schemaname, "pg_catalog"), reference.Relname) {
		reference.Schemaname, a.hasSequenceView = "pgrekey", true
	}
}

// requalifySequenceColumn is the visitor that does the same for each reference of the form schema.view.column.
func requalifySequenceColumn(node *pg.Node) bool {
	fields := node.GetColumnRef().GetFields()
	if index := len(fields) - 3; index >= 0 && isSequenceView(getString(fields[index]), getString(fields[index+1])) {
		fields[index] = pg.MakeStrNode("pgrekey")
	}
	return true
}

func isSequenceView(schemaName, name string) bool {
	return schemaName == "information_schema" && name == "sequences" || schemaName == "pg_catalog" && name == "pg_sequences"
}
