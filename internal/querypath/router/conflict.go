package router

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// This file decides whether a follower row can have changed the outcome of a write; fence/follower.sql has the protocol.
// Most writes meet no such row, so the first attempt runs without reports wherever a conflict makes it fail.

const (
	firstMaxReferrerCount = 1 << 10
	referrerCountFactor   = 32
	// A conflict that no trigger saw is with a row that committed during the attempt, and the next attempt sees that row. These
	// bounds end the repetition for a row that is missing for another reason, and for a snapshot that cannot see the other row.
	maxUnexplainedAttemptCount = 4
	unexplainedConflictTimeout = time.Second
)

var errFollowerRow = &transientError{cause: errors.New("the write can have conflicted with a follower row that its owner has changed")}

// conflictCheck is the state of one execution, over all its attempts.
type conflictCheck struct {
	level fence.ReportLevel
	// expectedConflicts is the input of fence.ParkConflicts before the statement, which is faster than the trigger for many rows.
	expectedConflicts []string
	// liveHashes has the rows whose conflict an owner has confirmed.
	liveHashes       map[int64]bool
	maxReferrerCount int64
	// hasParkedRows is true if the last attempt parked a row.
	hasParkedRows bool
	// exposingShard is empty unless a consumer of both layouts would see that shard's delete of such a row.
	exposingShard string
	// hasUpdatedFollowerRow is true if an INSERT that supplies a generated key has failed in a range of another shard.
	hasUpdatedFollowerRow bool

	unexplainedAttemptCount int
	firstUnexplainedTime    time.Time
}

// isMixed reports whether a shard can have both owned and follower rows.
func isMixed(move *shardmap.Move) bool {
	return move.IsFencedByRange() && (move.Cut != nil || move.IsPartlyMoved())
}

// selectLevel follows the routing of an attempt.
func (c *conflictCheck) selectLevel(e *execution, risk sqlroute.ConflictRisk) {
	switch {
	case risk == sqlroute.ConflictIsSilent && (c.level != fence.ReportNothing || isMixed(e.shardMap.Move)):
		c.level = fence.ReportWrittenRows
	case risk != sqlroute.ConflictImpossible && e.isStep && c.level == fence.ReportNothing:
		c.level = fence.ReportParkedRows
	}
	if c.level != fence.ReportNothing {
		c.maxReferrerCount = max(c.maxReferrerCount, firstMaxReferrerCount)
		e.deferCommit()
	}
}

// queuePrologue precedes the client's statement, and queueEpilogue follows it.
func (c *conflictCheck) queuePrologue(p *participant, risk sqlroute.ConflictRisk) {
	if c.level == fence.ReportNothing {
		if risk == sqlroute.ConflictIsSilent { // The map may be stale.
			p.queueCommand(fence.RefuseFollowerRows)
		}
		return
	}
	hashes := make([]string, 0, len(c.liveHashes))
	for hash := range c.liveHashes {
		hashes = append(hashes, strconv.FormatInt(hash, 10))
	}
	p.conflictReports = &conflictReports{}
	p.queueTextStep(fence.BeginConflictReports,
		string(c.level), "{"+strings.Join(hashes, ",")+"}", strconv.FormatInt(c.maxReferrerCount, 10))
	if c.expectedConflicts != nil {
		p.queueTextStep(fence.ParkConflicts, "["+strings.Join(c.expectedConflicts, ",")+"]")
	}
}

func (c *conflictCheck) queueEpilogue(p *participant) {
	if c.level != fence.ReportNothing {
		p.queueCommand(fence.EndConflictReports)
	}
}

// reviewSuccess returns nil if the result of a successful attempt stands.
func (c *conflictCheck) reviewSuccess(shards *shardConnector, e *execution) error {
	if c.level == fence.ReportNothing {
		return nil
	}
	if err := c.askOwners(shards, e); err != nil {
		return err
	}
	if err := c.reviewExposedDeletes(); err != nil {
		return err
	}
	tx, hasSkippedRow := shards.transaction, false
	for _, p := range e.participants {
		hasSkippedRow = hasSkippedRow || len(p.conflictReports.unstoredHashes) > 0
		p.deferredConflicts = append(p.deferredConflicts, p.conflictReports.deferredConflicts...)
		tx.hasVisibleConflict = tx.hasVisibleConflict || p.conflictReports.hasVisibleConflict
	}
	switch {
	case !hasSkippedRow:
		return nil
	case c.countUnexplainedAttempt(tx.KeepsSnapshot()):
		return errFollowerRow
	}
	return newRetryableError("could not serialize access: the statement skipped a row whose conflict can have been with a follower row")
}

// mustReview reports whether a follower row can have caused the error of failed.
func (c *conflictCheck) mustReview(e *execution, failed *participant) bool {
	if e.shardMap.Move.IsUnaffected(failed.shard) {
		return false
	}
	return c.level != fence.ReportNothing || failed.serverError.ConstraintName == fence.FollowerRowConstraint ||
		canInvolveFollowerRow(e.shardMap, failed.serverError) || canHideConflict(e, failed)
}

// canHideConflict reports whether a follower row that no trigger saw can have caused an error that canInvolveFollowerRow rejects. A row
// that leaves its range meets follower rows in every unique index, and an exception handler can replace a violation with its own error.
func canHideConflict(e *execution, failed *participant) bool {
	isReplaced := failed.serverError.Routine == "exec_stmt_raise" && failed.conflictReports != nil &&
		len(failed.conflictReports.unstoredHashes) > 0
	return isMixed(e.shardMap.Move) && (isReplaced || e.route.AssignsKey && isIndexViolation(failed.serverError.Code))
}

// reviewFailure returns err, which is the error of failed, if it stands. The attempt has been undone.
func (c *conflictCheck) reviewFailure(shards *shardConnector, e *execution, failed *participant, err error) error {
	if failed.serverError.ConstraintName == fence.FollowerRowConstraint && c.level == fence.ReportNothing {
		c.level = fence.ReportParkedRows
		return errFollowerRow
	}
	if err := c.askOwners(shards, e); err != nil {
		return err
	}
	tx := shards.transaction
	switch {
	case !canInvolveFollowerRow(e.shardMap, failed.serverError):
		if canHideConflict(e, failed) && tx.canContinue() && !e.isStreamed && c.countUnexplainedAttempt(false) {
			return errFollowerRow
		}
		return err
	case c.level != fence.ReportWrittenRows && tx.canContinue() && !e.isStreamed:
		c.level = fence.ReportWrittenRows
		return errFollowerRow
	case c.level != fence.ReportWrittenRows, failed.conflictReports.isLastConflictVisible, !isMixed(shards.router.View.GetState().Map.Move):
		return err
	case c.countUnexplainedAttempt(tx.KeepsSnapshot()):
		return errFollowerRow
	case failed.conflictReports.hasVisibleConflict: // A deferrable constraint is checked after the last row.
		return err
	}
	return newUnexplainedConflictError(failed.serverError)
}

// countUnexplainedAttempt reports whether the statement must be repeated. With one snapshot, only the stream can end the conflict.
func (c *conflictCheck) countUnexplainedAttempt(keepsSnapshot bool) bool {
	if c.unexplainedAttemptCount == 0 {
		c.firstUnexplainedTime = time.Now()
	}
	c.unexplainedAttemptCount++
	return c.unexplainedAttemptCount < maxUnexplainedAttemptCount ||
		keepsSnapshot && time.Since(c.firstUnexplainedTime) < unexplainedConflictTimeout
}

func newUnexplainedConflictError(violation *pgwire.Error) error {
	return newRetryableError("could not serialize access: the conflict in %q is with a concurrently written row, which can be a follower row",
		violation.ConstraintName)
}

// reviewCommitFailure replaces the violation of a deferred constraint for which no statement of the transaction reported a conflict.
func (tx *transaction) reviewCommitFailure(shardMap *shardmap.Map, err error) error {
	violation, isFound := errors.AsType[*pgwire.Error](err)
	canHaveFollowerRows := func(p *participant) bool { return !shardMap.Move.IsUnaffected(p.shard) }
	if isFound && !tx.hasVisibleConflict && isMixed(shardMap.Move) && canInvolveFollowerRow(shardMap, violation) &&
		(tx.Pinned == nil || slices.ContainsFunc(tx.Pinned, canHaveFollowerRows)) {
		return newUnexplainedConflictError(violation)
	}
	return err
}

func isIndexViolation(code string) bool {
	return code == codeUniqueViolation || code == codeExclusionViolation
}

func canInvolveFollowerRow(shardMap *shardmap.Map, err *pgwire.Error) bool {
	if !isIndexViolation(err.Code) || !shardMap.Move.IsFencedByRange() {
		return false
	}
	return slices.ContainsFunc(shardMap.Tables, func(table catalog.Table) bool {
		lacksNewKey := func(index catalog.UniqueIndex) bool {
			return index.Name == err.ConstraintName && !index.CoversKey(shardMap.Move.Target.TableKeys[table.FormatName()])
		}
		return table.Schema == err.SchemaName && table.Name == err.TableName && slices.ContainsFunc(table.UniqueIndexes, lacksNewKey)
	})
}

// reviewUnownedRow replaces the fence's transient refusal of a row that no map explains, because the attempt's own map
// assigns the row to another shard. A few attempts remain for an ON CONFLICT DO UPDATE of a row that no trigger saw.
func (c *conflictCheck) reviewUnownedRow(e *execution, failed *participant, err error) error {
	move := e.shardMap.Move
	if !isAssignedElsewhere(move, failed) {
		return err
	}
	if e.keys.isActive && e.portal.statement.plan.CommandTag == "INSERT" { // The next attempt parks the row, for verifyKeys.
		c.hasUpdatedFollowerRow, c.liveHashes, c.level = true, nil, cmp.Or(c.level, fence.ReportParkedRows)
	}
	if c.countUnexplainedAttempt(false) {
		return err
	}
	return pgwire.NewError(codeNotSupported, "the write would leave a row on the wrong shard: "+
		"a trigger, a cascade or ON CONFLICT DO UPDATE wrote a row whose key (%s) belongs to another shard than the statement's",
		strings.Join(move.Target.KeyColumns, ", ")).AddHint("Give the statement the key values that the written row has.")
}

// verifyKeys is keyCheck.verifyAttempt. It also searches for the keys of an attempt that has parked a live row, whose
// ON CONFLICT DO UPDATE must run on the owner of that row.
func (c *conflictCheck) verifyKeys(shards *shardConnector, e *execution, err error) error {
	if c.hasUpdatedFollowerRow && errors.Is(err, errFollowerRow) {
		if searchError := e.keys.verifyAttempt(shards, e, nil); isTransient(searchError) {
			c.liveHashes = nil
			return searchError
		}
	}
	return e.keys.verifyAttempt(shards, e, err)
}

// isAssignedElsewhere reports whether the fence of failed has refused a range that move assigns to another shard.
func isAssignedElsewhere(move *shardmap.Move, failed *participant) bool {
	rangeIndex, isFound := fence.ParseUnownedRange(failed.serverError.Code, failed.serverError.Message)
	return isFound && move.IsFencedByRange() && rangeIndex < move.Target.CountRanges() &&
		!move.GetOwnedRanges(failed.shard).Contains(rangeIndex)
}

// explainFollowerViolation replaces the error of DDL for a row of shard that can be the follower row of one that tx has changed.
func (tx *transaction) explainFollowerViolation(move *shardmap.Move, shard string, err error) error {
	violation, isFound := errors.AsType[*pgconn.PgError](err)
	if !isFound || violation.Position != 0 || !strings.HasPrefix(violation.Code, "22") && !strings.HasPrefix(violation.Code, "23") ||
		!move.IsFencedByRange() || move.GetOwnedRanges(shard).CountRanges() == move.GetAssignedRanges(shard).CountRanges() {
		return err
	}
	if !slices.ContainsFunc(tx.Pinned, func(p *participant) bool { return p.requestedRanges != nil }) {
		return err
	}
	return pgwire.NewError(codeNotSupported, "during a move, DDL also checks the follower rows, which lack the writes of its transaction: %s",
		violation.Message).AddHint("Commit the writes before the DDL.")
}
