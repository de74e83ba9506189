package router

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/internal/twophase"
)

// No server sees a deadlock whose cycle crosses shards. Every such cycle has a transaction that
// waits on one shard while it has locks on another, so those waits have a timeout. It is random,
// so that only one transaction of the cycle times out.
const (
	// minLockTimeout applies to a statement that holds no earlier locks, which the router repeats.
	minLockTimeout = 500 * time.Millisecond
	// minPinnedLockTimeout ends the transaction, so it exceeds the time for which a cut can hold the lock's owner.
	minPinnedLockTimeout = 2 * time.Second
	lockTimeoutSpread    = time.Second
)

// disableSessionTimeoutSQL is disableTimeoutSQL for COMMIT PREPARED, which runs after every SET LOCAL has ended and allows no new one.
const disableSessionTimeoutSQL = "SET statement_timeout = 0;"

var errSuspectedDeadlock = newRetryableError("suspected deadlock across shards: the transaction waited over %s for a lock on one shard while it held locks on another", minPinnedLockTimeout)

func (tx *transaction) formatLockTimeout() string {
	timeout := minLockTimeout
	if tx.pinned != nil {
		timeout = minPinnedLockTimeout
	}
	return fmt.Sprintf("SET LOCAL lock_timeout = %d", (timeout + rand.N(lockTimeoutSpread)).Milliseconds())
}

// commitPinned ends the pinned transaction. Neither a CancelRequest nor a cut interrupts it.
func (s *session) commitPinned() error {
	if err := s.storeLookupEntries(); err != nil {
		return err
	}
	tx, isAborted := &s.transaction, false
	s.mutex.Lock()
	for _, p := range tx.pinned {
		p.isCommitting, isAborted = true, isAborted || p.isAborted
	}
	s.mutex.Unlock()
	switch {
	case isAborted:
		return errBlockedCut
	case !tx.canContinue():
		return errTransactionLost
	case len(tx.pinned) == 1:
		return tx.pinned[0].commit()
	}
	return s.commitAcrossShards()
}

// commit ends a transaction that has no other participant.
func (p *participant) commit() error {
	p.hasRetrySavepoint = false
	p.beginBatch()
	p.queueCommand(disableTimeoutSQL)
	if p.isMigrating {
		p.queueCommand(postgres.CommitGuard)
	}
	p.statementStep, p.commitsWrite, p.seesLaterCommits = p.stepCount, true, true
	p.queueCommand("COMMIT")
	p.sendBatch()
	p.relayNotices()
	if err := p.getResult(); err != nil {
		// The violation of a deferred constraint is a read.
		return refuseRetry(p.confirmResult())
	}
	return nil
}

// relayNotices reads the reply of a batch without rows, in which a deferred trigger can raise notices.
func (p *participant) relayNotices() {
	for message := p.readMessage(); message != nil; message = p.readMessage() {
		p.session.output = append(p.session.output, message...)
	}
}

// commitAcrossShards succeeds only when every shard has committed, so that the client's next read sees every part.
func (s *session) commitAcrossShards() error {
	tx := &s.transaction
	participants := make([]twophase.Participant, len(tx.pinned))
	for index, p := range tx.pinned {
		participants[index] = committer{p}
		if s.environment.hasStatementTimeout {
			p.connection.ForgetSettings()
		}
	}
	coordinator, commit := tx.pinned[0].shard, twophase.NewTransaction(participants)
	if slices.ContainsFunc(tx.pinned, func(p *participant) bool { return p.movesRows }) {
		commit.Label = fence.RowMoveLabel
	}
	if err := commit.Prepare(s.listCommitPrologue(), s.router.finishedCommits.take(coordinator)); err != nil {
		return refuseRetry(err)
	}
	if !tx.pinned[0].connection.IsAlive() { // The outcome is still known.
		commit.Abort()
		return errTransactionLost
	}
	if err := commit.Decide(); err != nil {
		return newOutcomeUnknownError(err)
	}
	unfinishedShards := commit.Finish()
	s.closePortals()
	tx.unpin(0)
	deadline := time.Now().Add(s.router.HoldTimeout)
	for _, shard := range unfinishedShards {
		for err := s.repeatFinish(commit, shard); err != nil; err = s.repeatFinish(commit, shard) {
			if time.Now().After(deadline) || timeutil.Sleep(s.ctx, maxRetryDelay) != nil {
				return pgwire.NewError(codeOutcomeUnknown, "the transaction has committed, but its part on shard %s is not visible yet: %v", shard, err).
					AddHint("Do not retry it. The shard commits its part when it is available again.")
			}
		}
	}
	s.router.finishedCommits.add(coordinator, commit.Secret)
	return nil
}

// listCommitPrologue checks the deferred constraints, which can wait for locks. It then restores
// the role of the connection, because only the role that prepared a transaction may commit it.
func (s *session) listCommitPrologue() []string {
	tx := &s.transaction
	prologue := []string{disableTimeoutSQL, "SET CONSTRAINTS ALL IMMEDIATE"}
	if s.environment.hasStatementTimeout {
		prologue[0] = disableSessionTimeoutSQL
	}
	if !tx.effective.hasLockTimeout {
		prologue = slices.Insert(prologue, 0, tx.formatLockTimeout())
	}
	if tx.effective == s.environment {
		return prologue
	}
	for _, name := range []string{"session_authorization", "role"} {
		isNamed := func(setting sqlroute.Setting) bool { return setting.Name == name }
		if index := slices.IndexFunc(s.environment.settings, isNamed); index >= 0 {
			prologue = append(prologue, formatSetting(s.environment.settings[index], true))
		} else if slices.ContainsFunc(tx.effective.settings, isNamed) {
			prologue = append(prologue, formatSetting(sqlroute.Setting{Name: name, IsReset: true}, true))
		}
	}
	return prologue
}

// repeatFinish returns nil once shard has durably committed its part, whether by this call or by an agent.
func (s *session) repeatFinish(commit *twophase.Transaction, shard string) error {
	connection, err := s.router.pool.Acquire(s.ctx, pool.Request{Shard: shard, User: s.user, SettingsSQL: s.environment.settingsSQL + disableSessionTimeoutSQL})
	if err != nil {
		return err
	}
	defer connection.Release()
	if _, err = connection.Query(commit.FormatCommit(shard)); twophase.IsFinishedError(pgwire.GetCode(err)) {
		_, err = connection.Query(twophase.ConfirmationSQL)
	}
	return err
}

// committer implements twophase.Participant.
type committer struct{ *participant }

func (c committer) GetShard() string { return c.shard }

func (c committer) Send(statements ...string) {
	c.sendCommands(statements...)
	c.hasOwnLockTimeout, c.seesLaterCommits = !c.session.transaction.effective.hasLockTimeout, true
}

// Receive classifies an error as one of a transaction that has not been decided.
func (c committer) Receive() error {
	c.relayNotices()
	err := c.getResult()
	switch {
	case err == nil:
		return nil
	case c.connection.IsCommitNotReplicated():
		return &transientError{cause: postgres.ErrCommitNotReplicated}
	case c.serverError == nil || c.serverError.Routine != "MarkAsPreparing":
		return c.confirmResult() // The violation of a deferred constraint is a read.
	case c.serverError.Code == codeOutOfMemory:
		return &transientError{cause: errors.New("shard " + c.shard + " has reached max_prepared_transactions")}
	}
	return pgwire.NewError(codeNotSupported, "the transaction writes on several shards, but shard %s cannot prepare it: %s", c.shard, c.serverError.Message).
		AddHint("Set max_prepared_transactions to 100 or more on every server of every shard, and restart them.")
}

// finishedCommits has, by coordinator, the secrets of the transactions whose decisions can be deleted.
type finishedCommits struct {
	mutex   sync.Mutex
	secrets map[string][]string
}

func (f *finishedCommits) add(coordinator, secret string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.secrets == nil {
		f.secrets = map[string][]string{}
	}
	f.secrets[coordinator] = append(f.secrets[coordinator], secret)
}

func (f *finishedCommits) take(coordinator string) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer delete(f.secrets, coordinator)
	return f.secrets[coordinator]
}
