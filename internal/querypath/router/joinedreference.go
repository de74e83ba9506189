package router

import (
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// errNeedsReferenceLocks ends an execution that must be repeated by a referenceLocker.
var errNeedsReferenceLocks = errors.New("the statement must also lock its reference rows on the leader")

// referenceLocker runs a join that has sqlroute.ReferenceLocks. The locks on its own copies keep the rows unchanged while it waits.
type referenceLocker struct {
	*executor

	execution *execution
	locks     []sqlroute.ReferenceLock
	// skippedKeys has, for each lock, the rows that SKIP LOCKED has skipped on the leader.
	skippedKeys [][]string
}

func (e *execution) needsReferenceLocks() bool {
	return (!e.isStep || e.isEvaluationQuery) && e.portal.statement.plan.NeedsReferenceLocks(e.shardMap)
}

func (l *referenceLocker) runStatement() (err error) {
	if l.transaction.KeepsSnapshot() && len(l.execution.route.Targets) > 1 { // Such a fan-out cannot have a second step.
		return sqlroute.ErrReferenceLock
	}
	if l.locks, err = l.execution.portal.statement.plan.ListReferenceLocks(); err != nil {
		return err
	}
	l.skippedKeys = make([][]string, len(l.locks))
	for {
		reply, err := l.runJoin()
		hasSkippedRow := false
		for index := 0; err == nil && !hasSkippedRow && index < len(l.locks); index++ {
			hasSkippedRow, err = l.lockRows(index, reply)
		}
		if err != nil {
			return err
		} else if !hasSkippedRow {
			return l.sendReply(reply)
		}
	}
}

func (l *referenceLocker) runJoin() ([]pgwire.Message, error) {
	client := l.execution.portal
	sql, err := client.statement.plan.FormatReferenceKeys(client.statement.parameterCount)
	if err != nil {
		return nil, err
	}
	st, err := l.preparer.createStatement(sql, encodeOIDs(nil, client.statement.valueTypes))
	if err != nil {
		return nil, err
	}
	st.isSingleUse = client.statement.isSingleUse
	arguments := pgwire.Arguments{
		Values: slices.Clone(client.arguments.Values), Formats: slices.Clone(client.arguments.Formats),
		ResultFormats: slices.Clone(client.arguments.ResultFormats),
	}
	for _, keys := range l.skippedKeys {
		if arguments.Append([]byte(sqlroute.FormatKeyArray(keys)), pgwire.FormatText); len(arguments.ResultFormats) > 1 {
			arguments.ResultFormats = append(arguments.ResultFormats, pgwire.FormatText)
		}
	}
	step := l.execution.deriveStep(stepOptions{})
	step.portal, step.isEvaluationQuery = &portal{statement: st, arguments: arguments}, true
	return l.runStep(step)
}

// collectKeys returns the values that the rows of reply have in the column at offset from the end.
func collectKeys(reply []pgwire.Message, offset int) (keys map[string]bool, err error) {
	keys = map[string]bool{}
	var row pgproto3.DataRow
	for _, message := range reply {
		if message.GetType() == pgwire.TypeDataRow {
			if err := row.Decode(message.GetBody()); err != nil {
				return nil, err
			}
			keys[string(row.Values[len(row.Values)-offset])] = true
		}
	}
	return keys, nil
}

// lockRows takes the lock at index for the rows of reply.
func (l *referenceLocker) lockRows(index int, reply []pgwire.Message) (hasSkippedRow bool, err error) {
	lock := l.locks[index]
	keys, err := collectKeys(reply, len(l.locks)-index)
	if err != nil || len(keys) == 0 {
		return false, err
	}
	bound := bindInternalCall(lock.SQL, sqlroute.FormatKeyArray(slices.Collect(maps.Keys(keys))))
	bound.statement.plan.Kind = sqlroute.KindLockingRead
	lockReply, err := l.runStep(&execution{portal: bound, isReferenceLock: true, stepOptions: stepOptions{computeRoute: lock.Route}})
	if err != nil || !lock.SkipsLocked {
		return false, err
	}
	lockedKeys, err := collectKeys(lockReply, 1)
	maps.DeleteFunc(keys, func(key string, _ bool) bool { return lockedKeys[key] })
	l.skippedKeys[index] = slices.AppendSeq(l.skippedKeys[index], maps.Keys(keys))
	return len(keys) > 0, err
}

// sendReply sends reply without the columns of the keys.
func (l *referenceLocker) sendReply(reply []pgwire.Message) (err error) {
	var row pgproto3.DataRow
	for _, message := range reply {
		switch message.GetType() {
		case pgwire.TypeRowDescription:
			err = l.client.sendRowDescription(message, func(fields []pgproto3.FieldDescription) []pgproto3.FieldDescription {
				return fields[:len(fields)-len(l.locks)]
			})
		case pgwire.TypeDataRow:
			_ = row.Decode(message.GetBody()) // collectKeys has decoded it.
			l.client.sendMessage(&pgproto3.DataRow{Values: row.Values[:len(row.Values)-len(l.locks)]})
		default:
			l.client.output = append(l.client.output, message...)
		}
	}
	if err == nil {
		l.relay.suspendReply(l.execution)
	}
	return err
}
