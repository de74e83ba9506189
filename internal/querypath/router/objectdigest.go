package router

import (
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// The router's side of fence/objectdigest.go. The assertion follows the statement in its round trip, so it sees
// every definition that the statement has run, also one that DDL replaced while the statement waited for a lock.

const (
	maxObjectAssertionCount = 1024
	maxConfirmedTokenCount  = 1 << 16
	// firstValueOffset is the size of a DataRow's column count and first length.
	firstValueOffset = 6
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

func (e *execution) needsObjectAssertion(tx *transaction) bool {
	return (e.getKind() == sqlroute.KindWrite || e.portal.statement.plan.ReadsSequence()) && e.computeRoute == nil && tx.migration == nil &&
		(len(e.shardMap.Current.Shards) > 1 || e.shardMap.Move != nil)
}

func (e *execution) formatObjectDigests() string {
	request := e.portal.buildRequest()
	return e.portal.statement.plan.FormatObjectDigests(&request)
}

func (p *participant) queueObjectAssertion(e *execution) {
	if !e.needsObjectAssertion(p.shards.transaction) {
		return
	}
	assertions, digests := p.shards.router.objectChecks.assertions, e.formatObjectDigests()
	sql, isCached := assertions.Peek(digests) // Get would take the exclusive lock.
	if !isCached {
		sql = fence.FormatObjectAssertion(digests)
		assertions.Add(digests, sql)
	}
	p.objectCheckStep = p.stepCount
	p.queueSchemaStep(sql, &pgwire.Arguments{})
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
		if err == nil && p.objectToken != "" && !x.router.objectChecks.confirmedTokens.Contains(p.objectToken) {
			err = x.confirmObjectToken(e, p)
			if transient, isFound := errors.AsType[*transientError](err); isFound {
				refusal, _ = errors.AsType[*pgwire.Error](transient.cause)
				p.connection.Interrupt() // Its prepared statement can lack a dependency, and a reset keeps it.
			}
			if p.isPinned() { // No error has aborted the statement's effects.
				err = refuseRetry(err)
			}
		}
		if refusal != nil && refusal.TableName == fence.ObjectDigestTable {
			x.router.requestDefinitionsOf(p.shard)
		}
	}
	return err
}

// confirmObjectToken uses the pool's reserve, because the session already holds a connection.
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
	checker.queueTextStep(fence.ConfirmObjectsSQL, e.formatObjectDigests(), p.objectToken)
	checker.queueCommand("COMMIT")
	checker.sendBatch()
	checker.drainBatch()
	if err = checker.getResult(); err == nil {
		x.router.objectChecks.confirmedTokens.Add(p.objectToken, struct{}{})
	}
	return err
}
