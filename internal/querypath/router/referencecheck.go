package router

import (
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// An INSERT on several shards reports no commits, and an evaluated write has a snapshot for each step. If such a statement reads a
// reference table, it stands only if no write to one has begun to commit between its first snapshot and its last. Such a write records
// its ID on every shard before it commits on any, so one shard can tell. Each step waits for the write that its shard recorded last.
// See journal/bugs/divided-write-reads-two-reference-states.md.

const (
	// referenceVersionSQL returns a text that changes with each recorded ID, and before the shard can cease to get those writes.
	referenceVersionSQL = "SELECT " + referenceVersion + " FROM pgrekey.shard_state"
	referenceVersion    = "pg_catalog.concat(pg_catalog.pg_sequence_last_value('pgrekey.reference_writer'), ' ', xmin)"
	// finishedVersionSQL then waits up to $1 ms for that write to end. Until then, another shard can lack its ID, and would not wait for it.
	finishedVersionSQL = "SELECT " + referenceVersion + ", pgrekey.wait_for_reference_write($1::integer) FROM pgrekey.shard_state"
)

const referenceChangeMessage = "could not serialize access: a reference table has changed between the snapshots of the statement"

// referenceCheck is the state of that check for one statement of the client.
type referenceCheck struct {
	// isDivided is true while runDividedWrite runs the steps, up to the end of their first write.
	isDivided bool
	// first is nil until an execution reads a table. version is the result of referenceVersionSQL on its shard, before its snapshots.
	first          *execution
	shard, version string
	// isNeeded is true once a reference table is read in a snapshot other than those that first compares itself.
	isNeeded bool
	// canUndoWrite is true during a write that must pass the check.
	canUndoWrite bool
	// hasFailed is true if the steps must be repeated from the first.
	hasFailed bool
}

// runDividedWrite calls runSteps, which runs e as several statements, until those have seen one state of the reference tables.
func (x *executor) runDividedWrite(e *execution, runSteps func() error) error {
	check := &x.shards.referenceCheck
	if check.isDivided || !e.portal.statement.plan.ReadsReferenceInSnapshot() {
		return runSteps()
	}
	defer func() { *check = referenceCheck{} }()
	outputLength := len(x.client.output)
	return x.shards.runWithRetry(func(*shardmap.Map) error {
		*check = referenceCheck{isDivided: true}
		err := runSteps()
		if !check.hasFailed || e.isStreamed {
			return err
		}
		x.client.output = x.client.output[:outputLength]
		return &transientError{cause: err}
	})
}

// beginReferenceCheck follows the routing of an attempt, and precedes selectMode.
func (x *executor) beginReferenceCheck(e *execution) (err error) {
	check, plan := &x.shards.referenceCheck, e.portal.statement.plan
	if check.canUndoWrite = false; !check.isDivided || check.first == e {
		check.first, check.isNeeded = nil, false
	}
	readsReference := plan.ReadsReferenceInSnapshot()
	isSplit := readsReference && len(e.route.Targets) > 1 && !e.route.ReportsCommits
	isQuery := check.isDivided && plan.Kind != sqlroute.KindWrite && (plan.Kind != sqlroute.KindAnyShard || readsReference)
	switch {
	case x.transaction.KeepsSnapshot(): // It writes and reads on one shard.
		return nil
	case check.first != nil:
		check.isNeeded = check.isNeeded || readsReference
	case isSplit, isQuery:
		check.shard = e.route.Targets[0].Shard
		timeout := referenceWaitTimeout
		if x.transaction.Pinned != nil { // The error would end the transaction.
			timeout = x.router.HoldTimeout
		}
		check.version, err = x.queryShard(nil, check.shard, finishedVersionSQL, strconv.FormatInt(timeout.Milliseconds(), 10))
		if err != nil {
			return err
		}
		check.first, check.isNeeded = e, isSplit
	}
	if check.canUndoWrite = check.isNeeded && plan.Kind == sqlroute.KindWrite; check.canUndoWrite {
		e.deferCommit()
	}
	return nil
}

// finishReferenceCheck follows a successful attempt, which its error undoes.
func (x *executor) finishReferenceCheck(e *execution) error {
	check := &x.shards.referenceCheck
	if check.canUndoWrite {
		switch version, err := x.queryShard(e.participants, check.shard, referenceVersionSQL); {
		case err != nil:
			return err
		case version == check.version:
		case check.first == e:
			return &transientError{cause: newRetryableError(referenceChangeMessage)}
		default:
			check.hasFailed = true
			return newRetryableError(referenceChangeMessage)
		}
	}
	if e.portal.statement.plan.Kind == sqlroute.KindWrite { // Its effect stays, so no later step can ask for a repetition.
		*check = referenceCheck{}
	}
	return nil
}

// queryShard is participant.queryText on shard. It prefers a connection that the session holds: one of participants, or a pinned one.
func (x *executor) queryShard(participants []*participant, shard, sql string, parameters ...string) (string, error) {
	for _, p := range slices.Concat(participants, x.transaction.Pinned) {
		if p.shard == shard {
			return p.queryText(sql, parameters...)
		}
	}
	p, err := x.shards.acquireOutsideTransaction(shard)
	if err != nil {
		return "", err
	}
	defer p.releaseConnection()
	return p.queryText(sql, parameters...)
}
