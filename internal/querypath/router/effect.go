package router

// A statement on several shards keeps only those in its transaction on which it had an effect. The command tag does not
// count what a trigger, a rule, a function or a WITH query has written or locked, so each shard is asked in the same batch.

// transactionIDCheckSQL returns one row if the transaction has written or locked a row, and else none.
const transactionIDCheckSQL = "SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"

// queueEffectCheck follows the client's statement.
func (p *participant) queueEffectCheck() {
	p.effectCheckStep = p.stepCount
	p.queueCommand(transactionIDCheckSQL)
}
