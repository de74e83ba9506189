package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/oidmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A transaction has one value of now() on all shards. The first statement that reads it decides where it comes from.
// If that statement pins one shard, it is the start of that shard's transaction, and statements there run as they are.
// Otherwise it is the router's time at the start of the transaction. See journal/decisions/transaction-time.md.

const (
	// timeLayout, like the JSON form of a timestamp, has the same meaning under every DateStyle and TimeZone.
	timeLayout   = "2006-01-02T15:04:05.000000+00"
	checkDateSQL = "SELECT CURRENT_DATE = $1::pg_catalog.timestamptz::pg_catalog.date OR pgrekey.refuse_changed_date()"
	// resetStatementTimeSQL replaces the value that an earlier statement on several shards has left on the owner.
	resetStatementTimeSQL = "SELECT pg_catalog.set_config('" + fencesql.StatementTimeSetting +
		"', pg_catalog.to_json(pg_catalog.statement_timestamp()) #>> '{}', true)"
	readTimeSQL = "SELECT pg_catalog.btrim(pg_catalog.to_json(pg_catalog.now())::pg_catalog.text, '\"')"
)

var timeTypeOIDs = []uint32{
	pgtype.TimestamptzOID, pgtype.TimestampOID, pgtype.TimetzOID, pgtype.TimeOID, pgtype.DateOID,
	pgtype.TstzrangeOID, pgtype.TsrangeOID, pgtype.DaterangeOID,
	pgtype.TstzmultirangeOID, pgtype.TsmultirangeOID, pgtype.DatemultirangeOID,
	pgtype.TimestamptzArrayOID, pgtype.TimestampArrayOID, pgtype.TimetzArrayOID, pgtype.TimeArrayOID, pgtype.DateArrayOID,
	pgtype.TstzrangeArrayOID, pgtype.TsrangeArrayOID, pgtype.DaterangeArrayOID,
}

// transactionClock is the time of one transaction. It is undecided while owner is nil and value is empty.
type transactionClock struct {
	// startTime is the router's clock at the transaction's first statement.
	startTime time.Duration
	// owner is the participant whose own start time is the transaction's, or nil. It stays pinned.
	owner *participant
	// value is the text of the time. With an owner, it is empty until another shard needs it.
	value []byte
}

func (c *transactionClock) isDecided() bool { return c.owner != nil || c.value != nil }

// forgetUndoneOwner removes an owner whose attempt was undone.
func (c *transactionClock) forgetUndoneOwner() {
	if c.owner != nil && !c.owner.isPinned() {
		c.owner = nil
	}
}

// formatStatementTime returns statement_timestamp() for a request that began at requestStartTime. It follows readValue.
func (c *transactionClock) formatStatementTime(r *router, requestStartTime time.Duration) []byte {
	if requestStartTime == c.startTime {
		return c.value
	}
	return r.formatClock(requestStartTime)
}

// statementClock is the part of an execution that concerns the time and the transaction ID.
type statementClock struct {
	timeSource txn.TimeSource
	idSource   idSource
	// shardTimeRead is txn.TimeDemand.ShardRead.
	shardTimeRead string
	// hasDecidedTime is true if the statement has given its transaction the router's time, and hasConvertedNow once it has revoked that.
	hasDecidedTime, hasConvertedNow bool
	// hasRelativeDay is true if a parameter is a text such as 'today'.
	hasRelativeDay bool
	// statementTime is the text of statement_timestamp(), or nil until a shard needs it.
	statementTime []byte
	// routedPlan is the plan of the current attempt, with the transaction's hint.
	routedPlan *sqlroute.Plan
}

func (e *execution) getTimeEffects() *sqlroute.Effects {
	return cmp.Or(e.timeEffects, e.portal.statement.plan.GetEffects())
}

// timeSelector gives each statement the time of its transaction.
type timeSelector struct {
	router      *router
	transaction *transaction
	preparer    *statementPreparer
}

// selectTimeSource sets e.timeSource. It follows selectMode, and can change e.mode.
func (t *timeSelector) selectTimeSource(e *execution) (err error) {
	c := &t.transaction.clock
	c.forgetUndoneOwner()
	if err := c.reviewReports(t.transaction.Pinned, nil); err != nil {
		return err
	}
	plan, targets := e.portal.statement.plan, e.route.Targets
	effects, isAlone := e.getTimeEffects(), t.transaction.IsSingleStatement(e.isLast)
	e.timeSource = txn.TimeUnused
	if isAlone && len(targets) == 1 && !c.isDecided() {
		return nil
	}
	e.shardTimeRead, err = t.findShardTimeRead(e)
	e.hasRelativeDay = slices.ContainsFunc(e.portal.arguments.Values, sqlroute.IsRelativeDay) && e.routedPlan != nil
	if err != nil || e.shardTimeRead == "" && effects.SetTimeSQL == "" && !e.hasRelativeDay {
		return err
	}
	e.timeSource, err = txn.SelectTimeSource(c.isDecided(), txn.TimeDemand{
		ShardRead: e.shardTimeRead, IsSingleShard: len(targets) == 1, IsAlone: isAlone, PinsShard: e.mode == txn.ModeJoin,
		IsOnOwner: len(targets) == 1 && c.owner != nil && c.owner.shard == targets[0].Shard,
		PrefersShard: effects.HasTimeChecks() || effects.TestsOperands && e.mode == txn.ModeJoin ||
			plan.Kind != sqlroute.KindAnyShard && plan.GetSchemaEffects().CanNeedShardTime(),
		StartDelay: t.router.readClock() - c.startTime,
	})
	switch e.timeSource {
	case txn.TimeOfShard:
		e.mode = txn.ModeJoin
	case txn.TimeShared:
		e.hasDecidedTime = e.hasDecidedTime || !c.isDecided()
		if err := c.readValue(t.router); err != nil {
			return err
		} else if e.timeEffects != nil { // Only stored code reads the time.
			e.route.NeedsTimeSetting = true
			return nil
		}
		request := e.portal.buildRequest()
		request.IsRowList = e.isShardCopy()
		return e.routedPlan.ShareTime(e.shardMap, &request, e.route, c.value)
	case txn.TimeUnused:
	}
	return err
}

// findShardTimeRead returns txn.TimeDemand.ShardRead.
func (t *timeSelector) findShardTimeRead(e *execution) (string, error) {
	if e.hasConvertedNow {
		return convertedTimeRead, nil
	}
	st := e.portal.statement
	for index, value := range e.portal.arguments.Values {
		isStructured := sqlroute.IsNowRange(value) || sqlroute.HasNowComponent(value)
		if !isStructured && !sqlroute.IsNowText(value) {
			continue
		}
		if err := t.preparer.describeStatement(st); err != nil {
			return "", err
		}
		typeOID := st.valueTypes[index%st.parameterCount] // The values of COPY are a list of rows.
		if slices.Contains(timeTypeOIDs, typeOID) || oidmap.CanContainOIDs(typeOID) && (isStructured || st.plan.HasTimeDomains()) {
			return "a parameter or a value of COPY is the text 'now'", nil
		}
	}
	effects := e.getTimeEffects()
	if len(e.route.Targets) > 1 {
		return cmp.Or(effects.TransactionTimeRead, effects.StatementTimeRead), nil
	}
	if canOutlastOverrides(t.transaction, e) {
		return cmp.Or(effects.TransactionTimeRead, effects.OverridableTimeRead), nil
	}
	return effects.TransactionTimeRead, nil
}

func (c *transactionClock) readValue(r *router) error {
	if c.value != nil {
		return nil
	} else if c.owner == nil {
		c.value = r.formatClock(c.startTime)
		return nil
	}
	value, err := c.owner.queryPinnedValue(readTimeSQL)
	if err == nil {
		c.value = []byte(value)
	}
	return err
}

// queryPinnedValue returns the only value of sql in the open transaction of p.
func (p *participant) queryPinnedValue(sql string) (string, error) {
	values, err := p.connection.Query(sql)
	switch {
	case p.wasAborted():
		return "", errBlockedCut
	case err != nil:
		return "", errTransactionLost
	}
	return values[0], nil
}

// formatClock returns the time of day at which readClock returned reading.
func (r *router) formatClock(reading time.Duration) []byte {
	now := time.Now()
	return now.Add(reading-now.Sub(r.startTime)).UTC().AppendFormat(nil, timeLayout)
}

// queueTime precedes the statement of e on p.
func (c *transactionClock) queueTime(e *execution, p *participant) {
	effects := e.getTimeEffects()
	sql := effects.SetTimeSQL
	if e.timeSource != txn.TimeShared && c.value != nil && sql != "" {
		p.queueCommand(resetStatementTimeSQL)
	}
	if e.timeSource == txn.TimeShared && e.hasRelativeDay {
		p.queueTextStep(checkDateSQL, string(c.value))
	}
	if e.timeSource != txn.TimeShared || !e.route.NeedsTimeSetting || sql == "" {
		return
	}
	if e.statementTime == nil {
		e.statementTime = c.formatStatementTime(p.shards.router, p.shards.request.startTime)
	}
	p.queueTextStep(sql, string(c.value), string(e.statementTime))
}

// addTimeArgument appends route.TimeArgument, if any, to arguments, and returns shardStatement with its type.
func addTimeArgument(shardStatement pool.Statement, arguments *pgwire.Arguments, route *sqlroute.Route) pool.Statement {
	if route.TimeArgument == nil {
		return shardStatement
	}
	types := []uint32{pgtype.TimestamptzOID}
	if route.HintArgument != nil {
		types = []uint32{pgtype.TextArrayOID, pgtype.TimestamptzOID}
	}
	arguments.Append(route.TimeArgument, pgwire.FormatText)
	shardStatement.ParameterTypes += string(encodeOIDs(nil, types))
	return shardStatement
}

// confirmSource follows a successful attempt. It refuses one whose rows have several times, and else adopts the time that they have.
func (c *transactionClock) confirmSource(e *execution) error {
	if e.timeSource != txn.TimeOfShard {
		return c.reviewReports(e.participants, e)
	}
	owner := c.owner
	for _, p := range e.participants {
		switch {
		case len(e.participants) > 1 && !p.hasEffect():
		case owner == nil && c.value == nil:
			owner = p
		case owner != p:
			return txn.NewShardTimeError(e.shardTimeRead)
		}
	}
	c.owner = owner
	return c.reviewReports(e.participants, e)
}
