package router

import (
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// The router's side of fence/objectdigest.go. A write's assertion follows the statement in its round trip, so it sees
// every definition that the statement has run, also one that DDL replaced while the statement waited for a lock.

const (
	maxObjectAssertionCount = 1024
	maxConfirmedTokenCount  = 1 << 16
	// firstValueOffset is the size of a DataRow's column count and first length.
	firstValueOffset = 6
	objectPortalName = "pgrekey_objects"
)

// objectChecks is the state that all sessions share.
type objectChecks struct {
	// assertions has the result of fence.FormatObjectAssertion, by its argument.
	assertions      *lru.Cache[string, string]
	confirmedTokens *lru.Cache[string, struct{}]
}

func newObjectChecks() (checks objectChecks) {
	checks.assertions, _ = lru.New[string, string](maxObjectAssertionCount) // Only a size below 1 fails.
	checks.confirmedTokens, _ = lru.New[string, struct{}](maxConfirmedTokenCount)
	return checks
}

// checksObjects reports whether the shard must compare the statement's objects, by an assertion or while it plans the statement.
func (e *execution) checksObjects(tx *transaction) bool {
	usesOwnDefaults := e.copy != nil && e.copy.commonDefaults != nil
	return e.computeRoute == nil && tx.migration == nil && (len(e.shardMap.Current.Shards) > 1 || e.shardMap.Move != nil || usesOwnDefaults)
}

// canKeepSnapshot includes the session's default level, which the reads of a READ COMMITTED transaction get until it is pinned.
func (tx *transaction) canKeepSnapshot() bool {
	return tx.KeepsSnapshot() || txn.KeepsSnapshotAt(tx.Initial.IsolationLevel) || txn.KeepsSnapshotAt(tx.Effective.IsolationLevel)
}

func (e *execution) needsObjectAssertion(tx *transaction) bool {
	return e.checksObjects(tx) && e.portal.statement.plan.NeedsObjectAssertion(tx.canKeepSnapshot(), e.usesAttachedShards)
}

func (e *execution) needsPlanCheck(tx *transaction) bool {
	return e.checksObjects(tx) && !e.needsObjectAssertion(tx)
}

// checksObjectsBeforeCommit reports whether a write needs a separate commit, for the confirmation of its token or for deferredAssertions.
func (e *execution) checksObjectsBeforeCommit(tx *transaction) bool {
	plan := e.portal.statement.plan
	return e.getKind() == sqlroute.KindWrite && (tx.KeepsSnapshot() || plan.CanQueueDeferredCode()) && e.needsObjectAssertion(tx)
}

// assertsObjectsFirst reports whether the assertion precedes the statement's Execute, because no error can withdraw the rows that a read has sent.
func (e *execution) assertsObjectsFirst() bool {
	return e.getKind() != sqlroute.KindWrite && !e.portal.statement.plan.ReadsSequence() && !e.isShardCopy()
}

func (e *execution) formatObjectDigests() string {
	request := e.portal.buildRequest()
	return e.portal.statement.plan.FormatObjectDigests(&request)
}

func (p *participant) formatObjectAssertion(e *execution) string {
	assertions, digests := p.shards.router.objectChecks.assertions, e.formatObjectDigests()
	sql, isCached := assertions.Peek(digests) // Get would take the exclusive lock.
	if !isCached {
		sql = fence.FormatObjectAssertion(digests)
		assertions.Add(digests, sql)
	}
	return sql
}

// queueEarlyObjectAssertion belongs between the Bind and the Execute of the statement.
func (p *participant) queueEarlyObjectAssertion(e *execution) {
	if e.needsObjectAssertion(p.shards.transaction) && e.assertsObjectsFirst() {
		p.objectCheckStep = p.stepCount
		p.queueSchemaStep(p.formatObjectAssertion(e), &pgwire.Arguments{})
	} else if e.route.SeparatePlanCheck != "" && e.needsPlanCheck(p.shards.transaction) {
		p.queueSchemaStep(e.route.SeparatePlanCheck, &pgwire.Arguments{})
	}
}

// bindObjectAssertion precedes the statement's Bind, so that the assertion's snapshot has the functions from before the statement.
// It reports whether executeObjectAssertion must follow the statement, as it does unless the statement's locks protect all its objects.
func (p *participant) bindObjectAssertion(e *execution) bool {
	if !e.needsObjectAssertion(p.shards.transaction) || e.assertsObjectsFirst() && !e.portal.statement.plan.ReachesStoredCode() {
		return false
	}
	// On a managed shard, the DDL itself has discarded the plans of the functions.
	if e.usesAttachedShards && p.connection.SwapResolutionHash(e.portal.statement.plan.GetResolutionHash()) {
		p.discardsPlans = true
		p.queueSchemaStep("DISCARD PLANS", &pgwire.Arguments{})
	}
	p.connection.QueueBind(objectPortalName, pool.Statement{SQL: p.formatObjectAssertion(e)}, &pgwire.Arguments{})
	return true
}

func (p *participant) executeObjectAssertion() {
	p.objectCheckStep = p.stepCount
	p.connection.QueueExecute(objectPortalName, 0)
	p.connection.QueueClosePortal(objectPortalName)
	p.stepCount++
}

// selectRelationCheck returns the statement that replaces the assertion of a write that reaches no function. Otherwise its SQL is empty.
func (e *execution) selectRelationCheck(tx *transaction) pool.Statement {
	st := e.portal.statement
	if e.usesAttachedShards || tx.canKeepSnapshot() || st.plan.Kind != sqlroute.KindWrite || !e.checksObjects(tx) || e.needsOverrides() {
		return pool.Statement{}
	}
	request := e.portal.buildRequest()
	// Another search_path would make the shard compare the digests again.
	return pool.Statement{SQL: st.plan.FormatRelationCheck(&request), ParserSettings: string(st.searchPath)}
}

// bindRelationCheck follows the write. The Bind plans the check again if DDL has invalidated it, and the plan is a constant.
func (p *participant) bindRelationCheck(check pool.Statement) {
	p.relationCheckStep = p.stepCount
	p.connection.QueueBind(objectPortalName, check, &pgwire.Arguments{})
	p.connection.QueueClosePortal(objectPortalName)
}

// dropOutdatedStatements follows an error. A shard with other definitions has also prepared the statement under those.
func (p *participant) dropOutdatedStatements() {
	if code := p.serverError.Code; p.completedCount == p.relationCheckStep && (code == codeUndefinedTable || code == codeUndefinedSchema) {
		p.serverError.Code, p.serverError.TableName = fence.CodeFrozen, fence.ObjectDigestTable // The check names a relation that DDL has dropped or renamed.
	}
	hasOtherDefinitions := p.serverError.TableName == fence.ObjectDigestTable
	if hasOtherDefinitions {
		p.connection.ClearStatementCache()
	}
	if hasOtherDefinitions || p.discardsPlans {
		p.connection.ForgetResolutionHash()
	}
}

// storeObjectToken reports whether message is the result of the assertion.
func (b *batch) storeObjectToken(message pgwire.Message) bool {
	if b.completedCount != b.objectCheckStep || message.GetType() != pgwire.TypeDataRow {
		return false
	}
	b.objectToken = string(message.GetBody()[firstValueOffset:])
	return true
}

// reviewObjects follows an attempt that ended with err. It confirms the tokens of a transaction that keeps its snapshot,
// and requests the definitions of a shard that has reported other digests.
func (x *executor) reviewObjects(e *execution, err error) error {
	for _, p := range e.participants {
		refusal := p.serverError
		if err == nil && p.objectToken != "" && (e.usesAttachedShards || !x.router.objectChecks.confirmedTokens.Contains(p.objectToken)) {
			err = x.confirmObjectToken(e, p)
			if transient, isFound := errors.AsType[*transientError](err); isFound {
				refusal, _ = errors.AsType[*pgwire.Error](transient.cause)
				if p.connection != nil {
					p.connection.Interrupt() // Its prepared statement can lack a dependency, and a reset keeps it.
				}
			}
			if p.isPinned() { // No error has aborted the statement's effects.
				err = refuseRetry(err)
			}
		}
		if refusal != nil && refusal.TableName == fence.ObjectDigestTable {
			x.router.requestDefinitionsOf(p.shard)
		}
	}
	if plan := e.portal.statement.plan; err == nil && plan.CanQueueDeferredCode() && e.needsObjectAssertion(x.transaction) {
		for _, p := range e.participants {
			p.deferredAssertions.addAssertion(e.formatObjectDigests(), p.objectToken, plan.NeedsPlainCommit())
		}
	}
	return err
}

// continueCursor is fetchFromCursor with the check of the functions that DDL can have replaced since the previous Execute.
func (x *executor) continueCursor(e *execution) error {
	state := x.router.View.GetState()
	e.shardMap, e.usesAttachedShards = state.Map, state.UsesAttachedShards()
	return refuseRetry(x.reviewObjects(e, x.relay.fetchFromCursor(e)))
}

// deferredAssertions has the assertions of the writes whose deferrable triggers can run at the commit.
// The commit repeats them after those triggers, because DDL can replace a function that no lock protects.
type deferredAssertions struct {
	// tokens has the latest result of each assertion, by its digests.
	tokens map[string]string
	// needsPlainCommit is true if the triggers cannot run before the commit, so that a held cursor must run the assertions.
	needsPlainCommit bool
}

func (d *deferredAssertions) addAssertion(digests, token string, needsPlainCommit bool) {
	if d.tokens == nil {
		d.tokens = map[string]string{}
	}
	d.tokens[digests], d.needsPlainCommit = token, d.needsPlainCommit || needsPlainCommit
}

func (p *participant) listDeferredAssertions() []string {
	return append(p.listDeferredTimeChecks(), p.listRepeatedAssertions()...)
}

func (p *participant) listDeferredTimeChecks() []string {
	if p.needsDeferredTimeCheck() {
		return []string{fence.RefuseDeferredShardTime}
	}
	return nil
}

// listRepeatedAssertions returns none for a migration, whose own DDL can have changed the objects.
func (p *participant) listRepeatedAssertions() (statements []string) {
	if p.shards.transaction.migration == nil {
		for digests, token := range p.deferredAssertions.tokens {
			statements = append(statements, fence.FormatRepeatedObjectAssertion(digests, token))
		}
	}
	return statements
}

// confirmObjectToken uses an auxiliary connection, because the session already holds a connection.
func (x *executor) confirmObjectToken(e *execution, p *participant) error {
	connection, err := x.router.pool.Acquire(x.shards.request.ctx, pool.Request{
		Shard: p.shard, User: x.shards.user, Login: &x.shards.login, IsInTransaction: true,
		SettingsSQL: x.transaction.Initial.SettingsSQL, CustomSettings: x.shards.customSettings.getRequest(nil),
	})
	if err != nil {
		return classifyPoolError(err)
	}
	checker := &participant{shards: x.shards, connection: connection, shard: p.shard}
	defer checker.releaseConnection()
	checker.beginBatch()
	checker.queueCommand("BEGIN ISOLATION LEVEL READ COMMITTED")
	if x.router.objectChecks.confirmedTokens.Contains(p.objectToken) { // Without an event trigger, some DDL leaves the token unchanged.
		checker.queueCommand(checker.formatObjectAssertion(e))
		checker.queueTextStep(fence.ConfirmFunctionsSQL, p.objectToken)
	} else {
		checker.queueTextStep(fence.ConfirmObjectsSQL, e.formatObjectDigests(), p.objectToken)
	}
	checker.queueCommand("COMMIT")
	checker.sendBatch()
	checker.drainBatch()
	if err = checker.getResult(); err == nil {
		x.router.objectChecks.confirmedTokens.Add(p.objectToken, struct{}{})
	}
	return err
}
