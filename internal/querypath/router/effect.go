package router

import "fmt"

// A statement on several shards keeps only those in its transaction on which it had an effect. The command tag does not
// count what a trigger, a rule, a function or a WITH query has written or locked, so each shard is asked in the same batch.

// transactionIDCheckSQL returns one row if the transaction has written or locked a row, and else none.
const transactionIDCheckSQL = "SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"

// subtransactionIDCheckFormat is transactionIDCheckSQL for the innermost savepoint, given the number of its ancestors. Each ID has a lock.
const subtransactionIDCheckFormat = `SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'transactionid'
	OFFSET %d LIMIT 1`

func (p *participant) needsEffectCheck(e *execution) bool {
	return e.takesLock && len(e.route.Targets) > 1 && !p.isPinned()
}

// queueEffectSavepoint makes queueEffectCheck ignore the writes of the earlier steps.
func (p *participant) queueEffectSavepoint() {
	p.hasEffectSavepoint = true
	p.queueCommand("SAVEPOINT pgrekey_effect")
}

// queueEffectCheck follows the client's statement.
func (p *participant) queueEffectCheck() {
	p.effectCheckStep = p.stepCount
	if !p.hasEffectSavepoint {
		p.queueCommand(transactionIDCheckSQL)
		return
	}
	// Each open savepoint of the client also has an ID.
	p.queueCommand(fmt.Sprintf(subtransactionIDCheckFormat, 1+p.shards.transaction.CountSavepoints()))
	p.queueCommand("RELEASE pgrekey_effect")
}
