package sqlroute

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// DDL without a router can add a trigger or the like that no plan and no migration has checked. A write is refused if it
// runs such code, unless the result is the same on every shard, or the code stays within its row's shard key.

const uncheckedCodeHint = "Drop it, or rename it through a router, which checks it."

// ListShardDependentCode returns the value of shardmap.Map.CheckedCode that accepts all code of definitions. It is not nil.
func ListShardDependentCode(tables []catalog.Table, definitions *catalog.Definitions) []string {
	names := []string{}
	for _, code := range AnalyzeImplicitCode(tables, definitions) {
		if code.explainShardDependence() != "" {
			names = appendDistinct(names, code.formatIdentity())
		}
	}
	return names
}

// explainShardDependence returns why the result of the code can depend on its shard, or "". The fence refuses a misplaced insert.
func (c *CodeEffects) explainShardDependence() string {
	for _, use := range c.Uses {
		if use.Table.IsReference && use.IsWrite {
			return "would write only one copy of table " + use.Table.FormatName()
		} else if !use.Table.IsReference && !use.IsInsert {
			return "would use only one shard's rows of table " + use.Table.FormatName()
		}
	}
	if c.CallsSetval() {
		return "calls setval"
	}
	return c.UnsafeCause
}

// dependentCode is code for which explainShardDependence has a result.
type dependentCode struct {
	*CodeEffects
	identity string
	schema   *schema
}

// inspectShardDependentCode records the code with such a use that node can run, if it is a write.
func (a *analyzer) inspectShardDependentCode(node *pg.Node) {
	table := a.findWrittenTable(node)
	if table == nil {
		return
	}
	_, events := a.schema.effects.collectFiredEffects(firedCode{writes: listOwnEvents(node, table)})
	for _, event := range events {
		for _, fired := range a.schema.effects.ofEvent[event] {
			a.dependence.hasDeferrableCode = a.dependence.hasDeferrableCode || fired.code != nil && fired.code.IsDeferrable
			// The planner checks a policy in each statement.
			if code := fired.code; code != nil && code.Kind != "policy" && code.explainShardDependence() != "" {
				a.dependence.shardDependentCode = appendDistinct(a.dependence.shardDependentCode, dependentCode{code, code.formatIdentity(), a.schema})
			}
		}
	}
}

// checkShardDependentCode refuses the statement if it runs unchecked code that needs the rows of several shards of shardMap.
func (q *query) checkShardDependentCode(shardMap *shardmap.Map) *Error {
	if q.dependence.shardDependentCode == nil {
		return nil
	}
	layout := shardMap.GetServingLayout()
	if shardMap.Move.IsFencedByRange() && shardMap.Move.IsFullyMoved() {
		layout = shardMap.Move.Target
	}
	for _, code := range q.dependence.shardDependentCode {
		if (len(layout.Shards) > 1 || layout.IsPartial()) && shardMap.CheckedCode != nil && !slices.Contains(shardMap.CheckedCode, code.identity) &&
			(shardMap.Move.IsFencedByRange() || !code.schema.isWithinKey(code.CodeEffects, layout)) {
			subject, hint := fmt.Sprintf("%s %q", code.Kind, code.Name), "Drop it, or create it through a router, which checks it."
			if code.Table != "" {
				subject, hint = subject+" of table "+code.Table, uncheckedCodeHint
			}
			return newRefusal(hint, "%s was created or changed without a router, and %s", subject, code.explainShardDependence())
		}
	}
	return nil
}

// isWithinKey reports whether code is proved to use only reference rows and the rows with its own row's key in layout.
func (s *schema) isWithinKey(code *CodeEffects, layout *shardmap.Layout) bool {
	writesReference := slices.ContainsFunc(code.Uses, func(use TableUse) bool { return use.Table.IsReference && use.IsWrite })
	if code.Table == "" || writesReference || code.CallsSetval() || code.UnsafeCause != "" {
		return false
	}
	unproved, isCached := s.unprovedCode.Load(layout.ID)
	if !isCached {
		unproved = storedcode.FindUnprovedCode(s.tables, s.definitions, func(table *catalog.Table) (names []string) {
			for _, column := range layout.TableKeys[table.FormatName()].Columns {
				names = append(names, column.Name)
			}
			return names
		})
		s.unprovedCode.Store(layout.ID, unproved)
	}
	return !slices.ContainsFunc(unproved.([]storedcode.UnprovedCode), func(other storedcode.UnprovedCode) bool {
		return other.Code.Kind == code.Kind && other.Code.Name == code.Name && other.Code.Table == code.Table
	})
}

// qualifierPattern matches what the major versions of PostgreSQL deparse differently.
var qualifierPattern = regexp.MustCompile(`("[^"]*"|\w+)\.|[ ()"]`)

// formatIdentity returns the code's name and a digest of all SQL that it reaches. No wrapper changes it.
func (c *CodeEffects) formatIdentity() string {
	texts := make([]string, len(c.sources))
	for position, source := range c.sources {
		if texts[position] = timeReadPattern.ReplaceAllString(fencesql.RemoveTimeWrappers(source.storedSQL), ""); !source.resolvesNamesLate {
			texts[position] = qualifierPattern.ReplaceAllString(texts[position], "")
		}
		texts[position] = strings.Join(strings.Fields(texts[position]), "")
	}
	return fmt.Sprintf("%s %.8x", c.Name, sha256.Sum256(fmt.Appendf(nil, "%q", texts)))
}

// timeReadPattern matches a read of the time. The digests in stored maps omit those, but not the reads of the transaction ID or the query.
var timeReadPattern = regexp.MustCompile(
	strings.NewReplacer("^", "", "|current_query|"+idFunctionText, "").Replace(wrappedReadPattern.String()) + `|current_date`)

// GetCodeName returns the name in an element of shardmap.Map.CheckedCode.
func GetCodeName(identity string) string {
	return identity[:max(strings.LastIndexByte(identity, ' '), 0)]
}
