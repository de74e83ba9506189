package router

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// DECLARE runs its query to the end, and stores the rows in a file of the router. So a cursor holds
// no connection, snapshot or memory, and no cut or failover affects it. See journal/decisions/cursors-and-dumps.md.

// committedDepth is the sqlCursor.savepointDepth of a cursor that has outlived its transaction.
const committedDepth = -1

// sqlCursor is the result of one DECLARE.
type sqlCursor struct {
	*sqlroute.Cursor

	// rows has the DataRow messages, in storedFormat and under the settings of environment.
	rows         *cursorFile
	storedFormat int16
	environment  *txn.Environment
	description  pgwire.Message
	// position is the number of rows that FETCH and MOVE have passed.
	position int64
	// savepointDepth is the number of open savepoints that precede the DECLARE.
	savepointDepth int
	// isFailed is true after an error in FETCH, which can have lost rows.
	isFailed bool
}

// storeReply moves the part of the reply of e that the client has not received to the cursor. Only notices remain.
func (c *sqlCursor) storeReply(client *clientConn, e *execution) error {
	var notices []byte
	rows := client.output[e.outputStart:e.outputStart]
	for reply := client.output[e.outputStart:]; len(reply) > 0; {
		var message pgwire.Message
		switch message, reply = pgwire.SplitMessage(reply); message.GetType() {
		case pgwire.TypeRowDescription:
			c.description = slices.Clone(message)
		case pgwire.TypeDataRow:
			rows = append(rows, message...)
		case pgwire.TypeNoticeResponse:
			notices = append(notices, message...)
		}
	}
	err := c.rows.appendMessages(rows)
	client.output = append(client.output[:e.outputStart], notices...)
	return err
}

// needsConversion reports whether the stored rows differ from those in resultFormats under the settings of current.
func (c *sqlCursor) needsConversion(resultFormats []int16, current *txn.Environment) bool {
	if slices.ContainsFunc(resultFormats, func(format int16) bool { return format != c.storedFormat }) {
		return true
	}
	return !c.IsBinary && listOutputSettings(current) != listOutputSettings(c.environment)
}

// outputSettings has the settings that change the text of values.
type outputSettings struct {
	timeZone, dateStyle, intervalStyle, byteaOutput string
	extraFloatDigits                                int
}

func listOutputSettings(environment *txn.Environment) outputSettings {
	parameters := environment.Parameters
	settings := outputSettings{parameters["TimeZone"], parameters["DateStyle"], parameters["IntervalStyle"], "", environment.ExtraFloatDigits}
	for _, setting := range environment.Settings {
		if setting.Name == "bytea_output" {
			settings.byteaOutput = setting.Value
		}
	}
	return settings
}

// hasExactValues reports whether a shard restores each stored value under any settings.
func (c *sqlCursor) hasExactValues() bool {
	settings := listOutputSettings(c.environment)
	return c.IsBinary ||
		strings.HasPrefix(settings.dateStyle, "ISO") && settings.intervalStyle != "sql_standard" && settings.extraFloatDigits > 0
}

// cursorSet has the cursors of one session.
type cursorSet map[string]*sqlCursor

func (cs cursorSet) findCursor(name string) (*sqlCursor, error) {
	if found := cs[name]; found != nil {
		return found, nil
	}
	return nil, pgwire.NewError(codeUndefinedPortal, "cursor %q does not exist", name)
}

// describeResult returns the RowDescription or NoData of a statement that no shard runs.
func (cs cursorSet) describeResult(plan *sqlroute.Plan) pgwire.Message {
	if found := cs[plan.Name]; found != nil && plan.Kind == sqlroute.KindFetch {
		return found.description
	}
	return pgwire.AppendMessage(nil, pgwire.TypeNoData)
}

func (cs cursorSet) closeCursors(isClosed func(*sqlCursor) bool) {
	for name, cursor := range cs {
		if isClosed(cursor) {
			cursor.rows.close()
			delete(cs, name)
		}
	}
}

// closeCursor runs CLOSE, or CLOSE ALL if name is empty.
func (cs cursorSet) closeCursor(name string) error {
	if name == "" {
		cs.closeFromDepth(committedDepth)
		return nil
	}
	closed, err := cs.findCursor(name)
	cs.closeCursors(func(cursor *sqlCursor) bool { return cursor == closed })
	return err
}

// closeFromDepth closes the cursors that follow at least savepointDepth savepoints. With 0, those are all of the transaction.
func (cs cursorSet) closeFromDepth(savepointDepth int) {
	cs.closeCursors(func(cursor *sqlCursor) bool { return cursor.savepointDepth >= savepointDepth })
}

// limitDepth follows a RELEASE that leaves savepointDepth savepoints.
func (cs cursorSet) limitDepth(savepointDepth int) {
	for _, cursor := range cs {
		cursor.savepointDepth = min(cursor.savepointDepth, savepointDepth)
	}
}

// commitCursors keeps the cursors that are WITH HOLD.
func (cs cursorSet) commitCursors() {
	cs.closeCursors(func(cursor *sqlCursor) bool { return !cursor.IsHeld })
	cs.limitDepth(committedDepth)
}
