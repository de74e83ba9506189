package router

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A conversion of the text 'now' reads the start time of the shard's transaction. A shard reports a stored value that has this time.
// The report gives the transaction its time, or fails the statement if it has another. See journal/decisions/converted-now.md.

const convertedTimeRead = "the statement converts the text 'now' to a time"

// revokeSharedTime reports whether pgrekey.refuse_now_text has failed a statement that can be repeated with the time of its shard.
func (c *transactionClock) revokeSharedTime(e *execution, failed *participant) bool {
	if !e.hasDecidedTime || !strings.HasPrefix(failed.serverError.Message, convertedTimeRead) || !canUndoStatement(e) {
		return false
	}
	c.value, e.statementTime, e.hasDecidedTime, e.hasConvertedNow = nil, nil, false, true
	return true
}

// timeReport is the part of a participant that concerns those reports.
type timeReport struct {
	// isTimeReportEnabled is true if fence.EnableTimeReport is certainly in effect, and isTimeReportRequested if the current attempt has sent it.
	isTimeReportEnabled, isTimeReportRequested bool
	// reportedTime is the text of a report that transactionClock.reviewReports has not seen yet, or empty.
	reportedTime string
	// hasSuppliedShardTime is true once a report was caused by a value that only equals the shard's time.
	hasSuppliedShardTime bool
}

func (e *execution) canStoreConvertedText() bool {
	return e.getKind() == sqlroute.KindWrite && e.getTimeEffects().CanConvertText
}

// requestTimeReport reports whether the statement of e must follow fence.EnableTimeReport.
func (p *participant) requestTimeReport(e *execution) bool {
	isOwner := p == p.shards.transaction.clock.owner || e.timeSource == txn.TimeOfShard && len(e.route.Targets) == 1
	p.isTimeReportRequested = !p.isTimeReportEnabled && !isOwner && e.mode == txn.ModeJoin && e.canStoreConvertedText()
	return p.isTimeReportRequested
}

// storeTimeReport reports whether message has fence.CodeShardTime. The shard has then disabled further reports.
func (r *timeReport) storeTimeReport(message pgwire.Message) bool {
	if pgwire.FindNoticeField(message, pgwire.FieldCode) != fence.CodeShardTime {
		return false
	}
	r.reportedTime, r.isTimeReportEnabled, r.isTimeReportRequested = pgwire.FindNoticeField(message, pgwire.FieldMessage), false, false
	return true
}

// finishTimeReport follows each attempt. A failed one has lost its setting and its rows.
func (r *timeReport) finishTimeReport(isSuccess bool) {
	r.isTimeReportEnabled = r.isTimeReportEnabled || isSuccess && r.isTimeReportRequested
	r.reportedTime, r.isTimeReportRequested = "", false
}

// reviewReports adopts or refuses the reported times of participants. e has caused the reports, or is nil if SET CONSTRAINTS has.
func (c *transactionClock) reviewReports(participants []*participant, e *execution) error {
	for _, p := range participants {
		text := p.reportedTime
		if p.reportedTime = ""; text == "" || p == c.owner {
			continue
		}
		shardTime, err := time.Parse(time.RFC3339Nano, text)
		switch {
		case err != nil:
			return txn.NewShardTimeError(convertedTimeRead)
		case canResultIn(c.value, shardTime), e != nil && e.canSupplyTime(shardTime):
			p.hasSuppliedShardTime = true
		case c.isDecided():
			return txn.NewShardTimeError(convertedTimeRead)
		case e == nil || e.mode == txn.ModeJoin:
			c.owner = p
		default: // The transaction of an evaluator's query has ended.
			c.value = []byte(text)
		}
	}
	return nil
}

// needsDeferredTimeCheck reports whether the commit must run fence.RefuseDeferredShardTime, because the router sees its report too late.
func (p *participant) needsDeferredTimeCheck() bool {
	tx := p.shards.transaction
	return p.hasDeferredMarker && p != tx.clock.owner && !p.hasSuppliedShardTime && (tx.clock.isDecided() || len(tx.Pinned) > 1)
}

// canResultIn reports whether timeText, which may be nil, is shardTime, also after rounding to milliseconds.
func canResultIn(timeText []byte, shardTime time.Time) bool {
	return slices.ContainsFunc([]string{timeLayout, time.RFC3339Nano}, func(layout string) bool {
		value, err := time.Parse(layout, string(timeText))
		return err == nil && (value.Equal(shardTime) || value.Round(time.Millisecond).Equal(shardTime))
	})
}

// canSupplyTime reports whether the statement can have shardTime without a conversion. Another clock can match the shard's to the microsecond.
func (e *execution) canSupplyTime(shardTime time.Time) bool {
	return !e.getTimeEffects().CanConvertText || canResultIn(e.statementTime, shardTime) || e.containsTime(shardTime)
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
