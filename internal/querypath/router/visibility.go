package router

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// referenceWaitTimeout bounds the use of a pooled connection. The request is then held in the router.
const referenceWaitTimeout = 50 * time.Millisecond

var (
	errPartialCommit = &transientError{cause: errors.New("a transaction has committed on only some of the statement's shards")}
	errNewerMap      = &transientError{cause: errors.New("a shard of the statement has a transaction that a newer map has routed")}
	errTiedViewRows  = pgwire.NewError(codeNotSupported, "the LIMIT of a view selects different rows of a reference table on different shards").
				AddHint("Give the view an ORDER BY that ends with a unique key.")
)

// visibilityCheck makes one attempt of a statement see all or none of each cross-shard transaction. Package visibility has the protocol.
type visibilityCheck struct {
	shards    *shardConnector
	lookups   *lookupClient
	execution *execution
	shardSet  string
	// startTime precedes every snapshot of the attempt.
	startTime time.Time
	// hold is nil unless the previous attempt has failed the check.
	hold *commitHold
	// snapshots is nil at READ COMMITTED. Otherwise it has the snapshot that the statement must get, by shard.
	snapshots map[string]string
}

// sendAndCheck calls send, which sends the statement to its targets, and returns when their snapshots are known to be consistent.
func (x *executor) sendAndCheck(e *execution, send func() error) error {
	e.visibility = nil
	if !e.route.ReportsCommits || x.transaction.SnapshotMap != nil {
		return send()
	}
	shards := make([]string, len(e.route.Targets))
	for index, target := range e.route.Targets {
		shards[index] = target.Shard
	}
	c := &visibilityCheck{shards: x.shards, lookups: x.lookups, execution: e, shardSet: visibility.FormatShardSet(e.shardMap, shards)}
	e.visibility, c.startTime = c, time.Now()
	if e.needsCommitHold && len(shards) > 1 {
		c.hold = &commitHold{visibilityCheck: c}
		if err := c.hold.waitForCommits(shards); err != nil {
			return err
		}
	}
	if x.transaction.KeepsSnapshot() && len(shards) > 1 {
		if err := c.readSnapshots(shards); err != nil {
			return err
		}
	}
	if err := send(); err != nil || e.participants[0].commitsWrite {
		return err
	}
	err := c.checkSnapshots()
	if err != nil {
		e.order.cancelTurns()
		abandonReplies(e.participants)
	}
	return err
}

func (c *visibilityCheck) checkSnapshots() error {
	e := c.execution
	for _, p := range e.participants {
		if p.waitForReport(); p.serverError != nil || p.connectionError != nil {
			return nil // The reader of the reply gets that error before any row.
		}
		if p.commitReport != nil && p.commitReport.OutsideEpoch > e.shardMap.Epoch {
			return errNewerMap
		}
	}
	if c.hasNewRelocation() || !c.isConsistent() {
		return errPartialCommit
	}
	if c.hasDifferentViewRows() {
		return errTiedViewRows
	}
	if err := c.checkAssumedKeys(); err != nil {
		return err
	}
	if len(e.lookups.results) > 0 &&
		(c.shards.router.commitDigests.observeReports(e.participants, e.lookups.startTime) || c.shards.transaction.KeepsSnapshot()) {
		return c.lookups.repeatLookups(e)
	}
	return nil
}

// isConsistent allows for a plan that skips the report with every table. Any snapshot, such as the last probe's, stands for its own.
func (c *visibilityCheck) isConsistent() bool {
	participants := c.execution.participants
	if !slices.ContainsFunc(participants, func(p *participant) bool { return p.commitReport != nil }) {
		return true
	}
	reports := make([]*visibility.Report, len(participants))
	for index, p := range participants {
		reports[index] = cmp.Or(p.commitReport, c.hold.getReport(p.shard))
	}
	return !slices.Contains(reports, nil) && c.shards.router.lostCommits.explainsResidue(visibility.ComputeResidue(reports))
}

// hasDifferentViewRows requires isConsistent, under which every shard has the same reference rows.
func (c *visibilityCheck) hasDifferentViewRows() bool {
	var first *visibility.Report
	for _, p := range c.execution.participants {
		if first = cmp.Or(first, p.commitReport); p.commitReport != nil && p.commitReport.ViewDigest != first.ViewDigest {
			return true
		}
	}
	return false
}

// queueVisibilityPrologue queues the last steps before the client's statement.
func (p *participant) queueVisibilityPrologue(e *execution) {
	if p.shards.transaction.SnapshotMap != nil {
		return // The statement uses an earlier snapshot.
	}
	plan := e.portal.statement.plan
	if plan.ReadsReferenceCopy() || plan.GetEffects().ReadsReferenceTable && !e.route.WritesReferenceTable && !e.holdsReferenceLock ||
		p.shards.transaction.referenceSnapshot.shard != "" || p.shards.referenceCheck.isDivided {
		timeout := referenceWaitTimeout
		if p.isPinned() && !p.hasRetrySavepoint {
			timeout = p.shards.router.HoldTimeout
		}
		p.queueCommand(visibility.FormatReferenceWait(timeout))
	}
	if e.visibility != nil && !p.commitsWrite {
		p.queueTextStep(visibility.RequestReportSQL, e.visibility.shardSet,
			strconv.FormatInt(e.shardMap.Epoch, 10), strconv.FormatInt(visibility.GetCutEpoch(e.shardMap), 10))
		p.queueTurn(e, true)
		if snapshot := e.visibility.snapshots[p.shard]; snapshot != "" {
			p.queueTextStep(visibility.AssertSnapshotSQL, snapshot)
		}
	}
}

// queueVisibilityEpilogue queues the steps after the client's statement.
func (p *participant) queueVisibilityEpilogue(e *execution) {
	p.recordWrites(e.portal.statement.plan)
	p.queueTurn(e, false)
	if e.takesLock && e.route.CanMissMovingRow {
		p.queueCommand(fence.AssertNoDeparture)
	}
	if e.visibility != nil && p.commitsWrite {
		p.queueTextStep(visibility.AssertDigestSQL, strconv.FormatInt(e.lookups.expectedDigest, 10))
	}
}

// waitForReport reads up to the report, which precedes the first row. readMessage returns the other messages later.
func (p *participant) waitForReport() {
	for p.commitReport == nil {
		message := p.receiveMessage()
		if message == nil || p.storeReport(message) {
			return
		}
		p.pendingMessages = append(p.pendingMessages, bytes.Clone(message))
		if message.GetType() == pgwire.TypeDataRow {
			return
		}
	}
}

// addTags makes commit store the tags of the transaction of participants.
func addTags(commit *twophase.Transaction, shardMap *shardmap.Map, participants []*participant, proofs []string) {
	shards, isRelocation := make([]string, len(participants)), canRelocateRow(participants)
	for index, p := range participants {
		shards[index] = p.shard
	}
	commit.Label = visibility.FormatLabel(shardMap, shards[0], isRelocation)
	commit.LastStatements = make(map[string]twophase.Statement, len(shards))
	for index, arguments := range visibility.ListRecordArguments(shardMap, shards, proofs, isRelocation) {
		commit.LastStatements[shards[index]] = twophase.Statement{SQL: visibility.RecordSQL, Arguments: arguments}
	}
}
