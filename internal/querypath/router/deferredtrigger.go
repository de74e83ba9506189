package router

import (
	"encoding/json"
	"slices"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// Some commits must know that the deferred triggers have run. fence/deferredtrigger.sql keeps their order that of a plain commit.

// runDeferredChecksSQL suffices if no deferred trigger writes.
const runDeferredChecksSQL = "SET CONSTRAINTS ALL IMMEDIATE"

// queueDeferredMarker precedes the statement of e.
func (p *participant) queueDeferredMarker(e *execution) {
	plan := e.portal.statement.plan
	if p.mode != txn.ModeJoin || !plan.CanQueueDeferredWrite() {
		return
	}
	p.hasDeferredMarker, p.needsDeferredWriteCheck = true, p.needsDeferredWriteCheck || plan.NeedsDeferredWriteCheck()
	p.hasDeferredSignalHandler = p.hasDeferredSignalHandler || plan.CanDeferSignalHandler()
	p.queueCommand(fence.QueueDeferredMarker)
	if p.needsEffectCheck(e) {
		p.queueEffectSavepoint()
	}
}

// formatDeferredTriggerRun returns the statement that runs the deferred triggers on any of the pinned participants.
func (tx *transaction) formatDeferredTriggerRun() string {
	if !slices.ContainsFunc(tx.Pinned, func(p *participant) bool { return p.hasDeferredMarker }) {
		return runDeferredChecksSQL
	}
	statements := make([]string, len(tx.Commands))
	for index, command := range tx.Commands {
		statements[index] = command.SQL
	}
	namedModes, _ := json.Marshal(sqlroute.ListConstraintModes(statements)) // The type cannot fail.
	return fence.FormatDeferredTriggerRun(string(namedModes))
}
