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
	p.deferredModes.AddModes(plan.GetEffects().DeferredModes)
	if p.mode != txn.ModeJoin || !plan.CanQueueDeferredWrite() {
		return
	}
	p.needsPlainCommit = p.needsPlainCommit || plan.NeedsPlainCommit()
	p.hasDeferredMarker, p.needsDeferredWriteCheck = true, !p.needsPlainCommit
	p.hasDeferredSignalHandler = p.hasDeferredSignalHandler || plan.CanDeferSignalHandler()
	if p.needsPlainCommit {
		p.queueCommand(fence.QueueCheckingMarker)
	} else {
		p.queueCommand(fence.QueueDeferredMarker)
	}
	if p.needsEffectCheck(e) {
		p.queueEffectSavepoint()
	}
}

func (tx *transaction) listCommandTexts() []string {
	statements := make([]string, len(tx.Commands))
	for index, command := range tx.Commands {
		statements[index] = command.SQL
	}
	return statements
}

func (tx *transaction) hasDeferredWrite() bool {
	return slices.ContainsFunc(tx.Pinned, func(p *participant) bool { return p.hasDeferredMarker })
}

// formatDeferredTriggerRun returns the statement that runs the deferred triggers on any of the pinned participants.
func (tx *transaction) formatDeferredTriggerRun() string {
	if !tx.hasDeferredWrite() {
		return runDeferredChecksSQL
	}
	namedModes, _ := json.Marshal(sqlroute.ListConstraintModes(tx.listCommandTexts())) // The type cannot fail.
	var storedModes sqlroute.DeferredModes
	for _, p := range tx.Pinned {
		storedModes.AddModes(p.deferredModes)
	}
	encodedModes, _ := json.Marshal(storedModes) // Nor can this one.
	return fence.FormatDeferredTriggerRun(string(namedModes), string(encodedModes))
}
