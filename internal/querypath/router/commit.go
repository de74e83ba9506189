package router

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// No server sees a deadlock whose cycle crosses shards. Every such cycle has a transaction that
// waits on one shard while it has locks on another, so those waits have a timeout. It is random,
// so that only one transaction of the cycle times out. Package lockwatch finds most cycles earlier.
const (
	// minLockTimeout applies to a statement that holds no earlier locks, which the router repeats.
	minLockTimeout = 500 * time.Millisecond
	// minPinnedLockTimeout ends the transaction, so it exceeds the time for which a cut can hold the lock's owner.
	minPinnedLockTimeout = 2 * time.Second
	lockTimeoutSpread    = time.Second
)

// setLockTimeoutSQL is SET LOCAL with a parameter, so that it stays prepared.
const setLockTimeoutSQL = "SELECT pg_catalog.set_config('lock_timeout', $1, true)"

// disableSessionTimeoutSQL is disableTimeoutSQL for COMMIT PREPARED, which runs after every SET LOCAL has ended and allows no new one.
const disableSessionTimeoutSQL = "SET statement_timeout = 0;"

// guardWithoutTimeoutSQL is disableTimeoutSQL and commitGuardSQL in one statement.
const guardWithoutTimeoutSQL = "SELECT pg_catalog.set_config('statement_timeout', '0', true), " + postgres.CommitGuardCall + ", " + logLevelGuard

// deferredHandlerTimeout replaces the lock timeout for deferred triggers that could catch its error. It also limits their work.
const deferredHandlerTimeout = time.Minute

var errDeferredHandlerTimeout = newRetryableError("the deferred triggers of a transaction on several shards ran for over %s",
	deferredHandlerTimeout)

var errSuspectedDeadlock = newRetryableError(
	"suspected deadlock across shards: the transaction waited over %s for a lock on one shard while it held locks on another",
	minPinnedLockTimeout)

func (tx *transaction) chooseLockTimeout() time.Duration {
	timeout := minLockTimeout
	if tx.Pinned != nil {
		timeout = minPinnedLockTimeout
	}
	return timeout + rand.N(lockTimeoutSpread)
}

// formatLockTimeout returns the parameter of setLockTimeoutSQL.
func (tx *transaction) formatLockTimeout() string {
	return strconv.FormatInt(tx.chooseLockTimeout().Milliseconds(), 10)
}

// commitCoordinator commits the pinned participants of a transaction atomically.
type commitCoordinator struct {
	router      *router
	client      *clientConn
	request     *requestControl
	transaction *transaction
	portals     *portalSet
	shards      *shardConnector
	lookups     *lookupClient
	steps       stepRunner

	advisoryLocks *advisoryLocks
}

// commitPinned ends the pinned transaction. Neither a CancelRequest nor a cut interrupts it.
func (c *commitCoordinator) commitPinned() error {
	if c.transaction.HasCommonSnapshot { // It has written nothing.
		return c.transaction.RunOnPinned(pinnedShards{}, "COMMIT")
	}
	if err := c.lookups.storeLookupEntries(); err != nil {
		return err
	}
	if err := c.shards.joinFormerKeyHolders(); err != nil {
		return err
	}
	tx := c.transaction
	for _, p := range tx.Pinned {
		if err := p.lockSerializableReads(); err != nil {
			return err
		}
	}
	if err := tx.clock.reviewReports(tx.Pinned, nil); err != nil {
		return err
	}
	switch {
	case c.request.markCommitting(tx.Pinned):
		return errBlockedCut
	case !tx.canContinue():
		return errTransactionLost
	}
	if err := c.advisoryLocks.proveLocksForCommit(); err != nil {
		return err
	}
	if c.request.mayHaveCommitted = true; len(tx.Pinned) == 1 {
		return tx.Pinned[0].commitTransaction(c.client)
	}
	return c.commitAcrossShards()
}

// commitTransaction ends a transaction that has no other participant.
func (p *participant) commitTransaction(client *clientConn) error {
	p.hasRetrySavepoint = false
	if p.hasDeferredSignalHandler { // The router must see their reply before it commits.
		p.sendCommands(disableTimeoutSQL, p.shards.transaction.formatDeferredTriggerRun())
		p.seesLaterCommits = true
		p.relayNotices(client)
		if p.getResult() != nil {
			return refuseRetry(p.confirmResult())
		}
	}
	p.beginBatch()
	p.commitsWrite, p.seesLaterCommits = true, true
	assertions := p.listDeferredAssertions()
	runsTriggers := p.hasDeferredCommitSetting || p.needsDeferredWriteCheck ||
		assertions != nil && !p.deferredAssertions.needsPlainCommit && !p.needsPlainCommit
	guardSQL := guardWithoutTimeoutSQL
	if runsTriggers || assertions != nil || p.queuesNotifications {
		p.queueCommand(disableTimeoutSQL)
		guardSQL = commitGuardSQL
	}
	if runsTriggers { // The guard restores the setting, and a returned row must fail the transaction before it commits.
		p.statementStep = p.stepCount
		p.queueSingleUseCommand(p.shards.transaction.formatDeferredTriggerRun())
	}
	needsCursor := !runsTriggers && p.listRepeatedAssertions() != nil
	if needsCursor {
		assertions = append(p.listDeferredTimeChecks(), fence.FormatCommitCursor(p.listRepeatedAssertions()))
	}
	for _, assertion := range assertions {
		p.queueCommand(assertion)
	}
	if p.queuesNotifications {
		p.queueCommand(twophase.SendOwnNotificationsSQL)
	}
	p.queueCommand(guardSQL)
	if !runsTriggers {
		p.statementStep = p.stepCount
	}
	p.queueCommand("COMMIT")
	if needsCursor {
		p.connection.QueueClosePortal(fence.CommitCursorName)
	}
	p.sendBatch()
	p.relayNotices(client)
	if err := p.getResult(); err != nil {
		// The violation of a deferred constraint is a read.
		return refuseRetry(p.confirmResult())
	}
	return nil
}

// relayNotices reads the reply of a batch without rows for the client, in which a deferred trigger can raise notices.
func (p *participant) relayNotices(client *clientConn) {
	for message := p.readMessage(); message != nil; message = p.readMessage() {
		if message.GetType() == pgwire.TypeNoticeResponse {
			client.output = append(client.output, message...)
		}
	}
}

// commitAcrossShards succeeds only when every shard has committed, so that the client's next read sees every part.
func (c *commitCoordinator) commitAcrossShards() error {
	tx := c.transaction
	moveOwnerFirst(tx.Pinned, c.router.View.GetState().Map.Move)
	moveNotifierFirst(tx.Pinned)
	notifications, err := readQueuedNotifications(tx.Pinned)
	if err != nil {
		return err
	}
	proofs, err := c.router.computeCommitProofs(c.request.routerCtx, tx.Pinned)
	if err != nil {
		return refuseRetry(err)
	}
	participants := make([]twophase.Participant, len(tx.Pinned))
	for index, p := range tx.Pinned {
		participants[index] = committer{p, c.client}
		if tx.Initial.HasStatementTimeout || tx.Initial.TransactionTimeout > 0 {
			p.connection.ForgetSettings()
		}
	}
	coordinator, commit := tx.Pinned[0].shard, twophase.NewTransaction(participants)
	tx.Pinned[0].watchCoordinator()
	addTags(commit, c.router.View.GetState().Map, tx.Pinned, proofs)
	for _, p := range tx.Pinned {
		commit.AddChecks(p.shard, p.listDeferredAssertions())
	}
	notifications.addAnnouncements(commit, tx.Pinned[0])
	prepareTime := time.Now()
	if err := commit.Prepare(c.listCommitPrologue(), c.router.finishedCommits.takeCommits(coordinator)); err != nil {
		for _, p := range tx.Pinned {
			p.forgetRefusedSecret()
		}
		return refuseRetry(err)
	}
	if time.Since(prepareTime) >= deferredHandlerTimeout && tx.canCatchDeferredHandlerTimeout() {
		commit.Abort()
		return errDeferredHandlerTimeout
	}
	if !tx.Pinned[0].connection.IsAlive() { // The outcome is still known.
		commit.Abort()
		return errTransactionLost
	}
	if err := commit.Decide(); err != nil {
		return newOutcomeUnknownError(err)
	}
	unfinishedShards := commit.Finish()
	notifications.sendNotifications(commit, unfinishedShards == nil)
	c.portals.closePortals()
	tx.UnpinParticipants(pinnedShards{}, 0)
	deadline := time.Now().Add(c.router.HoldTimeout)
	for _, shard := range unfinishedShards {
		for err := c.repeatFinish(commit, shard); err != nil; err = c.repeatFinish(commit, shard) {
			if time.Now().After(deadline) || timeutil.Sleep(c.request.routerCtx, maxRetryDelay) != nil {
				return pgwire.NewError(codeOutcomeUnknown,
					"the transaction has committed, but its part on shard %s is not visible yet: %v", shard, err).
					AddHint("Do not retry it. The shard commits its part when it is available again.")
			}
		}
	}
	c.router.finishedCommits.addCommit(coordinator, commit.Secret)
	return nil
}

// moveOwnerFirst makes a participant that owns a range the coordinator. The move must be able to end without a lost shard that owns none,
// and the loss of a coordinator leaves the other participants prepared. move may be nil.
func moveOwnerFirst(participants []*participant, move *shardmap.Move) {
	isOwner := func(p *participant) bool {
		return move.IsFencedByRange() && move.GetOwnedRanges(p.shard).CountRanges() > 0
	}
	if index := slices.IndexFunc(participants, isOwner); index > 0 {
		participants[0], participants[index] = participants[index], participants[0]
	}
}

// listCommitPrologue checks the deferred constraints, which can wait for locks. It then restores the settings
// of commitsettings.go, and the role of the connection, because only the role that prepared a transaction may commit it.
func (c *commitCoordinator) listCommitPrologue() (prologue []twophase.Statement) {
	tx := c.transaction
	addCommand := func(sql string) { prologue = append(prologue, twophase.Statement{SQL: sql}) }
	runDeferredTriggers := twophase.Statement{SQL: tx.formatDeferredTriggerRun(), IsSingleUse: tx.hasDeferredWrite()}
	switch {
	case tx.Effective.HasLockTimeout:
	case slices.ContainsFunc(tx.Pinned, func(p *participant) bool { return p.hasDeferredHandler }):
		addCommand(fmt.Sprint("SET LOCAL statement_timeout = ", deferredHandlerTimeout.Milliseconds()))
		prologue = append(prologue, runDeferredTriggers)
	default:
		prologue = append(prologue, twophase.Statement{SQL: setLockTimeoutSQL, Arguments: []string{tx.formatLockTimeout()}})
	}
	if tx.Initial.HasStatementTimeout {
		addCommand(disableSessionTimeoutSQL)
	} else {
		addCommand(disableTimeoutSQL)
	}
	prologue = append(prologue, runDeferredTriggers)
	addCommand(formatCommitSettings(tx.Initial, false))
	addCommand(sessionLogLevelGuardSQL)
	if tx.Initial.TransactionTimeout > 0 || tx.Effective.TransactionTimeout > 0 {
		addCommand(disableTransactionTimeoutSQL)
	}
	if tx.Effective == tx.Initial {
		return prologue
	}
	addCommand(formatCommitSettings(tx.Effective, true))
	_, isChanged := txn.FindSetting(tx.Effective.Settings, "session_authorization")
	if user, isSet := txn.FindSetting(tx.Initial.Settings, "session_authorization"); isSet || isChanged {
		addCommand(txn.FormatSetting(sqlroute.Setting{Name: "session_authorization", Value: user, IsReset: !isSet}, true))
	}
	role, _ := txn.FindSetting(tx.Initial.Values, "role")
	addCommand(txn.FormatSetting(sqlroute.Setting{Name: "role", Value: role}, true))
	return prologue
}

// canCatchDeferredHandlerTimeout reports whether listCommitPrologue sets deferredHandlerTimeout, and a handler can catch its error.
func (tx *transaction) canCatchDeferredHandlerTimeout() bool {
	return !tx.Effective.HasLockTimeout && slices.ContainsFunc(tx.Pinned, func(p *participant) bool { return p.hasDeferredHandler }) &&
		slices.ContainsFunc(tx.Pinned, func(p *participant) bool { return p.canCatchSignal })
}

// repeatFinish returns nil once shard has durably committed its part, whether by this call or by an agent.
func (c *commitCoordinator) repeatFinish(commit *twophase.Transaction, shard string) error {
	connection, err := c.router.pool.Acquire(c.request.routerCtx, pool.Request{
		Shard: shard, User: c.shards.user, IsHolder: true,
		SettingsSQL: c.transaction.Initial.SettingsSQL + disableSessionTimeoutSQL + disableTransactionTimeoutSQL,
	})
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
type committer struct {
	*participant
	client *clientConn
}

func (c committer) Send(statements ...twophase.Statement) {
	c.beginBatch()
	for _, statement := range statements {
		c.queueStep(pool.Statement{SQL: statement.SQL, IsSingleUse: statement.IsSingleUse}, buildTextArguments(statement.Arguments...))
	}
	c.sendBatch()
	c.hasOwnLockTimeout, c.seesLaterCommits = !c.shards.transaction.Effective.HasLockTimeout, true
}

// Receive classifies an error as one of a transaction that has not been decided.
func (c committer) Receive() error {
	c.relayNotices(c.client)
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
	return pgwire.NewError(codeNotSupported, "the transaction writes on several shards, but shard %s cannot prepare it: %s", c.shard,
		c.serverError.Message).
		AddHint("Set max_prepared_transactions to 100 or more on every server of every shard, and restart them.")
}

// finishedCommits has, by coordinator, the secrets of the transactions whose decisions can be deleted.
type finishedCommits struct {
	mutex   sync.Mutex
	secrets map[string][]string
}

func (f *finishedCommits) addCommit(coordinator, secret string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.secrets == nil {
		f.secrets = map[string][]string{}
	}
	f.secrets[coordinator] = append(f.secrets[coordinator], secret)
}

func (f *finishedCommits) takeCommits(coordinator string) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer delete(f.secrets, coordinator)
	return f.secrets[coordinator]
}
