package router

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// A statement that locks rows is repeated if a row has left its shard and returned meanwhile; see fence/rowreturn.sql.
// The check is a part of the step that follows every such statement anyway. A portal takes its
// snapshot at Bind, so that step is bound before the statement and needs no counterpart there.

const (
	writeCheckPortal = "pgrekey_write_check"
	writeCheckSQL    = "SELECT " + fencesql.PostmasterCheck + ", " + fence.RowReturnCheck
	commitCheckSQL   = commitGuardSQL + ", " + fencesql.PostmasterCheck + ", " + fence.RowReturnCheck
	// cursorCheckSQL has one row for each fetch.
	cursorCheckSQL = writeCheckSQL + ", pg_catalog.generate_series(1, 1::bigint << 62)"
)

var errRowReturned = &transientError{cause: errors.New("a referenced row can have left its shard and returned while the statement ran")}

// rowReturnRetention is how long a router expects another row to return after the last one.
const rowReturnRetention = time.Hour

// rowReturnHistory has the time of the last returned row that a router has seen. The zero value has none.
type rowReturnHistory struct {
	expiryTime atomic.Pointer[time.Time]
	mutex      sync.Mutex
	// observations is by shard.
	observations map[string]returnObservation
}

// returnObservation is a result of fence.CountRowReturns, with the time at which the router first got it.
type returnObservation struct {
	count string
	time  time.Time
}

// hasReturnSince reports whether a row can have returned to shard after startTime. Each write reports the count,
// so the answer is false unless a row has returned since the transaction's last write on shard.
func (h *rowReturnHistory) hasReturnSince(shards *shardConnector, shard string, startTime time.Time) bool {
	count, err := readRowReturnCount(shards, shard)
	return err != nil || h.observeCount(shard, count).After(startTime)
}

// observeCount returns the time at which the router first got count from shard.
func (h *rowReturnHistory) observeCount(shard, count string) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.observations == nil {
		h.observations = map[string]returnObservation{}
	}
	if count != h.observations[shard].count {
		h.observations[shard] = returnObservation{count, time.Now()}
	}
	return h.observations[shard].time
}

// storeRowReturnCount reports whether message has fence.CodeRowReturnCount.
func (p *participant) storeRowReturnCount(message pgwire.Message) bool {
	if pgwire.FindNoticeField(message, pgwire.FieldCode) != fence.CodeRowReturnCount {
		return false
	}
	p.shards.router.rowReturnHistory.observeCount(p.shard, pgwire.FindNoticeField(message, pgwire.FieldMessage))
	return true
}

func readRowReturnCount(shards *shardConnector, shard string) (string, error) {
	p, err := shards.acquireOutsideTransaction(shard)
	if err != nil {
		return "", err
	}
	defer p.releaseConnection()
	return p.queryText(fence.CountRowReturns)
}

func (h *rowReturnHistory) recordReturn() {
	h.expiryTime.Store(new(time.Now().Add(rowReturnRetention)))
}

func (h *rowReturnHistory) hasRecentReturn() bool {
	expiryTime := h.expiryTime.Load()
	return expiryTime != nil && time.Until(*expiryTime) > 0
}

// bindWriteCheck precedes the client's statement, and executeWriteCheck follows each Execute of it. cursorName may be empty.
func (p *participant) bindWriteCheck(cursorName string) {
	if !p.seesLaterCommits {
		return
	}
	check := pool.Statement{SQL: writeCheckSQL}
	switch {
	case p.isLoggedWrite:
		check.SQL = loggedWriteCheckSQL
	case p.commitsWrite:
		check.SQL = commitCheckSQL
	case cursorName != "":
		check.SQL = cursorCheckSQL
	}
	if p.isPinned() {
		p.connection.QueueClosePortal(writeCheckPortal + cursorName)
	}
	p.connection.QueueBind(writeCheckPortal+cursorName, check, &pgwire.Arguments{})
}

func (p *participant) executeWriteCheck(cursorName string) {
	if !p.seesLaterCommits {
		return
	}
	rowLimit := 0
	if cursorName != "" {
		rowLimit = 1
	}
	p.connection.QueueExecute(writeCheckPortal+cursorName, rowLimit)
	p.stepCount++
}

// canMissReturnedRow reports whether the statement failed before its check, in a way that a skipped row can cause.
func canMissReturnedRow(tx *transaction, failed *participant) bool {
	return failed.serverError.Code == codeForeignKeyViolation && !tx.KeepsSnapshot()
}

// rowReturnCounts has, by shard, the result of fence.CountRowReturns after the previous failure of an execution.
type rowReturnCounts map[string]string

// checkShard returns a transientError unless no row has returned to shard during the attempt, which has been undone.
func (c *rowReturnCounts) checkShard(shards *shardConnector, shard string) error {
	count, err := readRowReturnCount(shards, shard)
	if err != nil || count == (*c)[shard] {
		return err
	}
	if *c == nil {
		*c = rowReturnCounts{}
	}
	(*c)[shard] = count
	shards.router.rowReturnHistory.recordReturn()
	return errRowReturned
}
