package sqlroute

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A locking join locks only its own shards' copies of the reference rows. So it also returns their primary keys, and a second
// statement locks them on the leader of reference writes, where all such joins meet. See journal/bugs/join-locked-one-reference-copy.md.

const referenceKeyPrefix = "pgrekey_reference_key_"

var (
	lockStrengthNames = map[pg.LockClauseStrength]string{
		pg.LockClauseStrength_LCS_FORKEYSHARE: "KEY SHARE", pg.LockClauseStrength_LCS_FORSHARE: "SHARE",
		pg.LockClauseStrength_LCS_FORNOKEYUPDATE: "NO KEY UPDATE", pg.LockClauseStrength_LCS_FORUPDATE: "UPDATE",
	}
	waitPolicySuffixes = map[pg.LockWaitPolicy]string{pg.LockWaitPolicy_LockWaitSkip: " SKIP LOCKED", pg.LockWaitPolicy_LockWaitError: " NOWAIT"}
)

// ReferenceLock is a reference table whose rows a join locks.
type ReferenceLock struct {
	// SQL locks the rows whose keys are in the text array $1, and returns those keys.
	SQL string
	// SkipsLocked is true for SKIP LOCKED.
	SkipsLocked bool
	// keySQL is the text of a row's key in the join.
	keySQL string
}

// listReferenceLocks returns the locks of statement, whose FROM clause is top, on the reference tables whose primary keys it can read.
func (a *analyzer) listReferenceLocks(statement *pg.SelectStmt, top *scope) (locks []ReferenceLock) {
	if statement == nil || top == nil || !a.canExpandViews() {
		return nil
	}
	for _, joined := range top.relations {
		merged := &pg.LockingClause{}
		for _, node := range statement.LockingClause {
			isNamed := func(name *pg.Node) bool { return name.GetRangeVar().GetRelname() == joined.scopeName }
			if clause := node.GetLockingClause(); len(clause.LockedRels) == 0 ||
				top.findSource(joined.scopeName) != nil && slices.ContainsFunc(clause.LockedRels, isNamed) {
				merged.Strength, merged.WaitPolicy = max(merged.Strength, clause.Strength), max(merged.WaitPolicy, clause.WaitPolicy)
			}
		}
		isRestricted := func(name string) bool { return a.schema.isRestrictedColumn(joined.table, name) }
		if joined.table.IsReference && lockStrengthNames[merged.Strength] != "" && top.listPrimaryKey(joined) != nil &&
			!slices.ContainsFunc(joined.table.PrimaryKey, isRestricted) {
			locks = append(locks, newReferenceLock(joined, top, merged))
		}
	}
	return locks
}

func newReferenceLock(joined *relation, top *scope, clause *pg.LockingClause) ReferenceLock {
	var texts, conditions []string
	for index, column := range joined.table.Columns {
		if slices.Contains(joined.table.PrimaryKey, column.Name) {
			texts = append(texts, top.formatReference(&joined.terms[index])+"::pg_catalog.text")
			listed := fmt.Sprintf("(listed.key::pg_catalog.text[])[%d]::%s", len(texts), column.TypeName)
			conditions = append(conditions, column.FormatEquality("stored."+sqltext.QuoteIdentifier(column.Name), listed))
		}
	}
	return ReferenceLock{
		SQL: fmt.Sprintf("SELECT listed.key FROM pg_catalog.unnest($1::pg_catalog.text[]) AS listed (key) JOIN %s AS stored ON %s "+
			"ORDER BY listed.key FOR %s OF stored%s", joined.table.FormatName(), strings.Join(conditions, " AND "),
			lockStrengthNames[clause.Strength], waitPolicySuffixes[clause.WaitPolicy]),
		SkipsLocked: clause.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip,
		keySQL:      "ARRAY[" + strings.Join(texts, ` COLLATE pg_catalog."C", `) + ` COLLATE pg_catalog."C"]::pg_catalog.text`,
	}
}

// NeedsReferenceLocks reports whether the statement can have ReferenceLocks that other shards of shardMap would not see.
func (p *Plan) NeedsReferenceLocks(shardMap *shardmap.Map) bool {
	if p.Kind != KindLockingRead || !p.ReadsReferenceCopy() || shardMap.Move == nil && len(shardMap.Current.Shards) == 1 ||
		strings.Contains(p.query.sql, referenceKeyPrefix) { // The result of FormatReferenceKeys.
		return false
	}
	sql, err := p.getRewrittenText(nil, variant{returnsReferenceKeys: true}, p.query.parameterCount+1) // The text is cached.
	return err != nil || strings.Contains(sql, referenceKeyPrefix)
}

// ListReferenceLocks requires NeedsReferenceLocks.
func (p *Plan) ListReferenceLocks() ([]ReferenceLock, error) {
	release, err := p.planner.reserveTrees(p.query.sql, rewriteBytesPerToken)
	if err != nil {
		return nil, err
	}
	defer release()
	statement, err := parseStatement(p.query.sql)
	if err != nil {
		return nil, err
	}
	a, top := runAnalyzer(statement, p.schema, p.query.searchPath)
	return a.listReferenceLocks(statement.GetSelectStmt(), top.scope), nil
}

// FormatReferenceKeys returns the statement with one more column for each of its ReferenceLocks, which has the row's key.
// Each also has a parameter after the client's valueCount: a text array of the keys whose rows the statement omits.
func (p *Plan) FormatReferenceKeys(valueCount int) (string, error) {
	sql, err := p.getText(nil, variant{returnsReferenceKeys: true}, valueCount)
	if err != nil {
		return "", err
	}
	return p.addHintComment(sql), nil
}

func (a *analyzer) appendReferenceKeys(statement *pg.SelectStmt, top *scope, firstParameter int) {
	for index, lock := range a.listReferenceLocks(statement, top) {
		name := fmt.Sprint(referenceKeyPrefix, index)
		statement.TargetList = append(statement.TargetList, pg.MakeResTargetNodeWithNameAndVal(name, a.parseExpression(lock.keySQL), 0))
		addConjunct(&statement.WhereClause,
			a.parseExpression(fmt.Sprintf("%s <> ALL ($%d::pg_catalog.text[])", lock.keySQL, firstParameter+index)))
	}
}

// FormatKeyArray returns the parameter that has keys.
func FormatKeyArray(keys []string) string { return formatTextArray(keys) }

// Route overwrites route with the leader.
func (l ReferenceLock) Route(shardMap *shardmap.Map, route *Route) {
	var write Route
	(&Plan{SQL: l.SQL}).routeReferenceWrite(shardMap, &write)
	*route = Route{limit: -1, Targets: write.Targets}
}
