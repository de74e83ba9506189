package router

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A conversion of the text 'now' reads the start time of the shard's transaction. So the first shard on which a write converts
// it gives the transaction its time, and every other shard refuses a row that has its own. See journal/converted-now.md.

const (
	setCheckedTimeSQL = "SELECT pg_catalog.set_config('" + fencesql.CheckedTimeSetting + "', $1, true)"
	convertedTimeRead = "the statement converts the text 'now' to a time"
)

// shardTimePattern captures the shard's time in the message of pgrekey.refuse_shard_time.
var shardTimePattern = regexp.MustCompile(`^a row of table .* would get the time of one shard \((\S+)\) instead of that of the transaction$`)

var errStoredShardTime = errors.New("a row has the start time of its shard's transaction")

// conversionCheck is the part of an execution that concerns such conversions.
type conversionCheck struct {
	// convertsNow is true once an attempt has stored a shard's time, and suppliesShardTime if the client has sent that value.
	convertsNow, suppliesShardTime bool
	// wasTimeDecided is transactionClock.isDecided before the current attempt.
	wasTimeDecided bool
	// needsConversionSavepoint is true if the current attempt gives the transaction no time unless the check fails it.
	needsConversionSavepoint bool
}

func (e *execution) canStoreConvertedText() bool {
	return e.getKind() == sqlroute.KindWrite && e.getTimeEffects().CanConvertText
}

// selectConversionSource is selectTimeSource for a statement without a visible read of the time. Adopting the time of its only shard
// costs nothing. But a late shard would delay now(), and stored code can need another shard's time. Then the check decides, if e can be repeated.
func (t *timeSelector) selectConversionSource(e *execution) {
	tx, plan := t.transaction, e.portal.statement.plan
	if tx.clock.isDecided() || len(e.route.Targets) != 1 || e.mode != txn.ModeJoin || e.isStep || !e.canStoreConvertedText() {
		return
	}
	pinned := tx.FindPinned(e.route.Targets[0].Shard)
	isRepeatable := !tx.KeepsSnapshot() && e.copy == nil && !plan.CanQueueDeferredWrite() &&
		!e.getTimeEffects().TransactionID.IsRead && // A savepoint would change xmin.
		(pinned == nil || pinned.savepointCount < maxLockWaitSavepointCount)
	if isRepeatable && (t.router.readClock()-tx.clock.startTime >= txn.MaxStartDelay || plan.GetSchemaEffects().CanNeedShardTime()) {
		e.needsConversionSavepoint = true
	} else {
		e.timeSource = txn.TimeOfShard
	}
}

// queueShardTimeCheck precedes the statement of e on p. The setting stays for the deferred triggers, so each later write renews it.
func (c *transactionClock) queueShardTimeCheck(e *execution, p *participant) {
	if e.mode != txn.ModeJoin || e.getKind() != sqlroute.KindWrite {
		return
	}
	isExempt := p == c.owner || e.timeSource == txn.TimeOfShard || e.suppliesShardTime
	if isExempt && p.hasCheckedTimeSetting {
		p.queueTextStep(setCheckedTimeSQL, "")
	} else if !isExempt && (p.hasCheckedTimeSetting || e.canStoreConvertedText()) {
		p.hasCheckedTimeSetting = true
		p.queueTextStep(setCheckedTimeSQL, cmp.Or(string(c.value), "infinity"))
	}
}

// reviewShardTime returns a transientError if the error of failed is that of the check and a further attempt can succeed, and else cause.
func (c *transactionClock) reviewShardTime(e *execution, failed *participant, cause error) error {
	shardTime, err := time.Parse(time.RFC3339Nano, shardTimePattern.ReplaceAllString(failed.serverError.Message, "$1"))
	switch {
	case err != nil:
		return cause
	case e.containsTime(shardTime): // The client's clock can match the shard's to the microsecond.
		e.suppliesShardTime = true
	case !e.wasTimeDecided && !e.convertsNow && e.copy == nil && canUndoStatement(e):
		e.convertsNow, c.value, e.statementTime = true, nil, nil
	default:
		return cause
	}
	return &transientError{cause: errStoredShardTime}
}

// containsTime reports whether the text or a parameter of the statement can have the value instant, as a timestamp or as epoch seconds.
func (e *execution) containsTime(instant time.Time) bool {
	digits := instant.Format("05.999999")[1:]
	_, offsetSeconds := instant.Zone()
	microseconds := instant.UnixMicro() - time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	encodings := [][]byte{[]byte(digits)}
	for _, value := range []int64{microseconds, microseconds + int64(offsetSeconds)*1e6} {
		encoding, _ := binary.Append(nil, binary.BigEndian, value) // The type cannot fail.
		encodings = append(encodings, encoding)
	}
	return strings.Contains(e.portal.statement.plan.SQL, digits) || slices.ContainsFunc(e.portal.arguments.Values, func(value []byte) bool {
		return slices.ContainsFunc(encodings, func(encoding []byte) bool { return bytes.Contains(value, encoding) })
	})
}
