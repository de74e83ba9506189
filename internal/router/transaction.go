package router

import (
	"cmp"
	"slices"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// transaction is the client's transaction: explicit, or implicit up to the next ReadyForQuery.
//
// It exists only in the router until a statement needs a lock or a lasting
// snapshot. That statement replays opening and commands on its shard and, if it
// succeeds, pins the connection. So a refusal before then leaves nothing behind.
// Each further shard joins in the same way, and commit.go commits them atomically.
type transaction struct {
	isExplicit, isFailed bool
	// isolationLevel and isReadOnly include the session's defaults.
	isolationLevel string
	isReadOnly     bool
	// effective has the current settings, and afterCommit those that outlast a commit.
	effective, afterCommit *environment

	// opening has the BEGIN and SET TRANSACTION statements, which must precede the first snapshot.
	opening []string
	// commands has the open savepoints, and the other commands that are still in effect.
	commands []command

	// pinned has the connections on which the transaction has locks or writes, in the order
	// in which they joined, or is nil. A transaction that keeps one snapshot has at most one.
	pinned []*participant
	// snapshotMap routes the statements of a pinned transaction that keeps one snapshot, or is nil.
	// In that snapshot the shard still owns what it owned then.
	snapshotMap *shardmap.Map
}

// command is a statement that is replayed on each connection that joins the transaction.
type command struct {
	sql string
	// key is equal for two commands if the later one makes the earlier one redundant. It is empty for a SAVEPOINT.
	key string
	// savepoint is nil unless sql is a SAVEPOINT.
	savepoint *savepoint
	// resolvesNames is true if sql can be a SET CONSTRAINTS.
	resolvesNames bool
}

// dependsOn reports whether the effect of c can change with the setting of other.
func (c command) dependsOn(other command) bool {
	return c.resolvesNames && (other.key == "search_path" || other.key == "role")
}

// savepoint has the state that ROLLBACK TO restores.
type savepoint struct {
	name                   string
	effective, afterCommit *environment
	pinnedCount            int
}

func (tx *transaction) getStatus() byte {
	switch {
	case tx.isFailed:
		return pool.StatusFailed
	case tx.isExplicit:
		return pool.StatusInTransaction
	}
	return pool.StatusIdle
}

// keepsSnapshot reports whether the level is REPEATABLE READ or SERIALIZABLE.
func (tx *transaction) keepsSnapshot() bool {
	return tx.isolationLevel == "repeatable read" || tx.isolationLevel == "serializable"
}

// isEmpty reports whether the transaction is implicit and has nothing to commit or replay.
func (tx *transaction) isEmpty() bool {
	return !tx.isExplicit && tx.pinned == nil && len(tx.opening) == 0 && len(tx.commands) == 0
}

// isSingleStatement reports whether the next statement is the whole transaction. isLast is execution.isLast.
func (tx *transaction) isSingleStatement(isLast bool) bool { return isLast && tx.isEmpty() }

// canContinue reports whether the transaction is still open and unfailed on each of its shards.
func (tx *transaction) canContinue() bool {
	return !slices.ContainsFunc(tx.pinned, func(p *participant) bool {
		return p.connection.GetStatus() != pool.StatusInTransaction || !p.connection.IsAlive()
	})
}

// findPinned returns the transaction's connection to shard, or nil.
func (tx *transaction) findPinned(shard string) *participant {
	for _, p := range tx.pinned {
		if p.shard == shard {
			return p
		}
	}
	return nil
}

// runOnPinned runs a statement that neither reads nor commits on every pinned connection.
func (tx *transaction) runOnPinned(sql string) (err error) {
	for _, p := range tx.pinned {
		p.sendCommands(sql)
	}
	for _, p := range tx.pinned {
		err = cmp.Or(err, p.receiveCommands())
	}
	return err
}

func (tx *transaction) hasSavepoint() bool {
	return slices.ContainsFunc(tx.commands, func(replayed command) bool { return replayed.savepoint != nil })
}

// checkAllowed refuses, in a failed transaction, every statement that does not end the failure.
func (tx *transaction) checkAllowed(plan *sqlroute.Plan) error {
	if tx.isFailed && !slices.Contains([]sqlroute.Kind{sqlroute.KindCommit, sqlroute.KindRollback, sqlroute.KindRollbackTo, sqlroute.KindEmpty}, plan.Kind) {
		return errFailedTransaction
	}
	return nil
}

// unpin releases the pinned connections after the first keptCount, which rolls back whatever is still open on them.
func (tx *transaction) unpin(keptCount int) {
	for _, p := range tx.pinned[keptCount:] {
		p.release()
	}
	if tx.pinned = tx.pinned[:keptCount]; keptCount == 0 {
		tx.pinned, tx.snapshotMap = nil, nil
	}
}

// resetTransaction discards the transaction and starts an empty, implicit one.
func (s *session) resetTransaction() {
	s.finishObservation()
	s.closePortals()
	tx := &s.transaction
	tx.unpin(0)
	s.closeMigration()
	s.endAdvisoryTransaction()
	*tx = transaction{
		isolationLevel: s.environment.isolationLevel, isReadOnly: s.environment.isReadOnly,
		effective: s.environment, afterCommit: s.environment,
	}
}

// failTransaction follows every error that the client receives.
func (s *session) failTransaction() {
	tx := &s.transaction
	if !tx.isExplicit {
		s.rollBackTransaction()
		return
	}
	tx.isFailed = true
	if !tx.hasSavepoint() {
		tx.unpin(0)
	}
}

func (s *session) commitTransaction() error {
	if s.migration != nil {
		return s.commitMigration()
	}
	defer s.resetTransaction()
	if s.transaction.pinned != nil {
		if err := s.commitPinned(); err != nil {
			return err
		}
	}
	s.environment = s.transaction.afterCommit
	return nil
}

func (s *session) rollBackTransaction() {
	_ = s.transaction.runOnPinned("ROLLBACK") // After a failure the connection is closed, which also rolls back.
	s.resetTransaction()
}

// endTransaction runs COMMIT or ROLLBACK and returns its command tag.
func (s *session) endTransaction(plan *sqlroute.Plan) (string, error) {
	ended := s.transaction
	if !ended.isExplicit {
		if plan.IsChained {
			return "", newNoTransactionError(plan.CommandTag + " AND CHAIN")
		}
		s.sendWarning(codeNoActiveTransaction, "there is no transaction in progress")
	}
	tag := "COMMIT"
	if plan.Kind == sqlroute.KindRollback || ended.isFailed {
		tag = "ROLLBACK"
		s.rollBackTransaction()
	} else if err := s.commitTransaction(); err != nil {
		return "", err
	}
	if plan.IsChained {
		tx := &s.transaction
		tx.isExplicit, tx.isolationLevel, tx.isReadOnly, tx.opening = true, ended.isolationLevel, ended.isReadOnly, ended.opening
	}
	return tag, nil
}

func newNoTransactionError(commandName string) error {
	return pgwire.NewError(codeNoActiveTransaction, "%s can only be used in transaction blocks", commandName)
}

func (s *session) beginTransaction(plan *sqlroute.Plan) error {
	tx := &s.transaction
	if tx.isExplicit {
		s.sendWarning(codeActiveTransaction, "there is already a transaction in progress")
	}
	tx.isExplicit = true
	return s.setTransactionModes(plan)
}

// setTransactionModes runs a BEGIN, SET TRANSACTION or SET CONSTRAINTS.
func (s *session) setTransactionModes(plan *sqlroute.Plan) error {
	tx := &s.transaction
	if tx.pinned != nil || tx.hasSavepoint() {
		return s.runTransactionCommand(command{sql: plan.SQL, key: plan.SQL, resolvesNames: true})
	}
	if len(tx.opening) == 0 && plan.Kind != sqlroute.KindBegin {
		tx.opening = append(tx.opening, "BEGIN")
	}
	tx.opening = append(tx.opening, plan.SQL)
	tx.isolationLevel, tx.isReadOnly = cmp.Or(plan.IsolationLevel, tx.isolationLevel), tx.isReadOnly || plan.IsReadOnly
	return tx.checkReplayLimit()
}

// runTransactionCommand runs next on the pinned connections, and records it for the replay.
func (s *session) runTransactionCommand(next command) error {
	tx := &s.transaction
	if err := tx.runOnPinned(next.sql); err != nil {
		return err
	}
	tx.recordCommand(next)
	return tx.checkReplayLimit()
}

// recordCommand appends next, and deletes the command with its key that follows the last savepoint and the last dependency.
// So commands grows only with the state that PostgreSQL also keeps: open savepoints and distinct settings.
func (tx *transaction) recordCommand(next command) {
	for index := len(tx.commands) - 1; next.savepoint == nil && index >= 0 && tx.commands[index].savepoint == nil; index-- {
		if earlier := tx.commands[index]; earlier.dependsOn(next) || next.dependsOn(earlier) {
			break
		} else if earlier.key == next.key {
			tx.commands = slices.Delete(tx.commands, index, index+1)
			break
		}
	}
	tx.commands = append(tx.commands, next)
}

func (tx *transaction) checkReplayLimit() error {
	if tx.pinned == nil && len(tx.opening)+len(tx.commands) > maxReplayedCommandCount {
		return pgwire.NewError(codeLimitExceeded, "the transaction has more than %d settings and open savepoints before its first write", maxReplayedCommandCount)
	}
	return nil
}

func (s *session) createSavepoint(plan *sqlroute.Plan) error {
	tx := &s.transaction
	if !tx.isExplicit {
		return newNoTransactionError("SAVEPOINT")
	}
	created := &savepoint{name: plan.Name, effective: tx.effective, afterCommit: tx.afterCommit, pinnedCount: len(tx.pinned)}
	return s.runTransactionCommand(command{sql: plan.SQL, savepoint: created})
}

// findSavepoint returns the index in commands of the newest savepoint called name.
func (tx *transaction) findSavepoint(commandName, name string) (int, error) {
	if !tx.isExplicit {
		return 0, newNoTransactionError(commandName)
	}
	for index, replayed := range slices.Backward(tx.commands) {
		if replayed.savepoint != nil && replayed.savepoint.name == name {
			return index, nil
		}
	}
	return 0, pgwire.NewError(codeUndefinedSavepoint, "savepoint %q does not exist", name)
}

func (tx *transaction) releaseSavepoint(plan *sqlroute.Plan) error {
	index, err := tx.findSavepoint("RELEASE SAVEPOINT", plan.Name)
	if err == nil {
		err = tx.runOnPinned(plan.SQL)
	}
	if err != nil {
		return err
	}
	released := slices.Clone(tx.commands[index:])
	tx.commands = tx.commands[:index]
	for _, replayed := range released {
		if replayed.savepoint == nil {
			tx.recordCommand(replayed)
		}
	}
	return nil
}

func (tx *transaction) rollBackToSavepoint(plan *sqlroute.Plan) error {
	index, err := tx.findSavepoint("ROLLBACK TO SAVEPOINT", plan.Name)
	if err != nil {
		return err
	}
	restored := tx.commands[index].savepoint
	// Connections that joined after the savepoint release their locks before the client continues.
	keptCount := restored.pinnedCount
	if tx.keepsSnapshot() {
		keptCount = len(tx.pinned)
	}
	for _, p := range tx.pinned {
		p.lockedRanges = nil // The rollback releases the range locks that were taken after the savepoint.
		p.sendCommands(plan.SQL)
	}
	for index, p := range tx.pinned {
		if rollbackErr := p.receiveCommands(); index < keptCount {
			err = cmp.Or(err, rollbackErr)
		}
	}
	if err != nil {
		return err
	}
	tx.unpin(keptCount)
	tx.commands, tx.effective, tx.afterCommit, tx.isFailed = tx.commands[:index+1], restored.effective, restored.afterCommit, false
	return nil
}
