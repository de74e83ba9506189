package txn

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// maxReplayedCommandCount limits the savepoints and settings before a transaction's first write.
const maxReplayedCommandCount = 1000

// Shards is the I/O that transaction control needs.
type Shards[P Participant] interface {
	// SendCommand starts a statement that neither reads nor commits. ReceiveResult must follow.
	SendCommand(p P, sql string)
	ReceiveResult(p P) error
	// ForgetRangeLocks precedes a rollback, which can release range locks of p.
	ForgetRangeLocks(p P)
	// ReleaseParticipant rolls back whatever is still open on p.
	ReleaseParticipant(p P)
}

// Command is a statement that is replayed on each participant that joins the transaction.
type Command struct {
	SQL string
	// key is equal for two commands if the later one makes the earlier one redundant. It is empty for a SAVEPOINT.
	key string
	// savepoint is nil unless SQL is a SAVEPOINT.
	savepoint *savepoint
	// resolvesNames is true if SQL can be a SET CONSTRAINTS.
	resolvesNames bool
	// setsReadOnly is true if the effect of SQL ends with the release of an earlier savepoint.
	setsReadOnly bool
}

// dependsOn reports whether the effect of c can change with the setting of other.
func (c Command) dependsOn(other Command) bool {
	return c.resolvesNames && (other.key == "search_path" || other.key == "role")
}

// savepoint has the state that ROLLBACK TO restores.
type savepoint struct {
	// name is the client's. shardName is unique in the transaction, because a command can fail on only some participants:
	// a ROLLBACK TO that succeeds on two of them has then still restored the state of one instant.
	name, shardName        string
	effective, afterCommit *Environment
	pinnedCount            int
}

func (tx *State[P]) hasSavepoint() bool { return tx.CountSavepoints() > 0 }

// CountSavepoints returns the number of open savepoints.
func (tx *State[P]) CountSavepoints() (count int) {
	for _, replayed := range tx.Commands {
		if replayed.savepoint != nil {
			count++
		}
	}
	return count
}

// RunOnPinned runs a statement that neither reads nor commits on every pinned participant.
func (tx *State[P]) RunOnPinned(shards Shards[P], sql string) (err error) {
	for _, p := range tx.Pinned {
		shards.SendCommand(p, sql)
	}
	for _, p := range tx.Pinned {
		err = cmp.Or(err, shards.ReceiveResult(p))
	}
	return err
}

// ApplySettings makes changes local settings of the present and future participants. Each value must be complete.
func (tx *State[P]) ApplySettings(shards Shards[P], changes []sqlroute.Setting) error {
	for _, change := range changes {
		if err := tx.runCommand(shards, Command{SQL: FormatSetting(change, true), key: change.Name}); err != nil {
			return err
		}
	}
	return nil
}

// runCommand runs next on the pinned participants, and records it for the replay.
func (tx *State[P]) runCommand(shards Shards[P], next Command) error {
	if err := tx.RunOnPinned(shards, next.SQL); err != nil {
		return err
	}
	tx.recordCommand(next)
	return tx.checkReplayLimit()
}

// recordCommand appends next, and deletes the command with its key that follows the last savepoint and the last dependency.
// So Commands grows only with the state that PostgreSQL also keeps: open savepoints and distinct settings.
func (tx *State[P]) recordCommand(next Command) {
	for index := len(tx.Commands) - 1; next.savepoint == nil && index >= 0 && tx.Commands[index].savepoint == nil; index-- {
		if earlier := tx.Commands[index]; earlier.dependsOn(next) || next.dependsOn(earlier) {
			break
		} else if earlier.key == next.key {
			tx.Commands = slices.Delete(tx.Commands, index, index+1)
			break
		}
	}
	tx.Commands = append(tx.Commands, next)
}

func (tx *State[P]) checkReplayLimit() error {
	if tx.Pinned == nil && len(tx.Opening)+len(tx.Commands) > maxReplayedCommandCount {
		return newError(codeLimitExceeded, "",
			"the transaction has more than %d settings and open savepoints before its first write", maxReplayedCommandCount)
	}
	return nil
}

// CreateSavepoint runs a SAVEPOINT. One that fails still hides the earlier savepoints with its name. Otherwise a client that
// recovers from each error by ROLLBACK TO that name would discard statements that have succeeded, and commit the rest.
func (tx *State[P]) CreateSavepoint(shards Shards[P], plan *sqlroute.Plan) error {
	if err := tx.CheckExplicit("SAVEPOINT"); err != nil {
		return err
	}
	tx.lastSavepointID++
	created := &savepoint{
		name: plan.Name, shardName: "pgrekey_client_" + strconv.Itoa(tx.lastSavepointID),
		effective: tx.Effective, afterCommit: tx.AfterCommit, pinnedCount: len(tx.Pinned),
	}
	sql := "SAVEPOINT " + created.shardName
	tx.recordCommand(Command{SQL: sql, savepoint: created})
	return cmp.Or(tx.RunOnPinned(shards, sql), tx.checkReplayLimit())
}

// findSavepoint returns the index in Commands of the newest savepoint called name.
func (tx *State[P]) findSavepoint(commandName, name string) (int, error) {
	if err := tx.CheckExplicit(commandName); err != nil {
		return 0, err
	}
	for index, replayed := range slices.Backward(tx.Commands) {
		if replayed.savepoint != nil && replayed.savepoint.name == name {
			return index, nil
		}
	}
	return 0, newError(codeUndefinedSavepoint, "", "savepoint %q does not exist", name)
}

// ReleaseSavepoint runs a RELEASE.
func (tx *State[P]) ReleaseSavepoint(shards Shards[P], plan *sqlroute.Plan) error {
	index, err := tx.findSavepoint("RELEASE SAVEPOINT", plan.Name)
	if err == nil {
		err = tx.RunOnPinned(shards, "RELEASE "+tx.Commands[index].savepoint.shardName)
	}
	if err != nil {
		return err
	}
	released := slices.Clone(tx.Commands[index:])
	tx.Commands = tx.Commands[:index]
	for _, replayed := range released {
		if replayed.savepoint == nil && !replayed.setsReadOnly {
			tx.recordCommand(replayed)
		}
	}
	return nil
}

// RollBackToSavepoint runs a ROLLBACK TO. The first minKeptCount participants stay pinned in any case.
func (tx *State[P]) RollBackToSavepoint(shards Shards[P], plan *sqlroute.Plan, minKeptCount int) error {
	index, err := tx.findSavepoint("ROLLBACK TO SAVEPOINT", plan.Name)
	if err != nil {
		return err
	}
	restored := tx.Commands[index].savepoint
	// Participants that joined after the savepoint release their locks before the client continues.
	keptCount := max(restored.pinnedCount, minKeptCount)
	if tx.KeepsSnapshot() {
		keptCount = len(tx.Pinned)
	}
	for _, p := range tx.Pinned {
		shards.ForgetRangeLocks(p)
		shards.SendCommand(p, "ROLLBACK TO "+restored.shardName)
	}
	for index, p := range tx.Pinned {
		if rollbackErr := shards.ReceiveResult(p); index < keptCount {
			err = cmp.Or(err, rollbackErr)
		}
	}
	if err != nil {
		return err
	}
	tx.UnpinParticipants(shards, keptCount)
	tx.Commands, tx.Effective, tx.AfterCommit, tx.IsFailed = tx.Commands[:index+1], restored.effective, restored.afterCommit, false
	return nil
}
