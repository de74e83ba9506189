package router

import (
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// The extended protocol. Parse and Bind only change the session: the shard is
// unknown until the parameters are, and a cut can change it until Execute.
//
// Some handlers wait for the type of the next message. That delays no reply,
// since a client must send Flush or Sync before it expects one.

func (s *session) handleParse(body []byte) error {
	nameBytes, sql, declaredTypes, err := pgwire.DecodeParse(body)
	if err != nil {
		return err
	}
	name := string(nameBytes)
	switch {
	case name == "":
		s.statements.removeStatement(name)
	case s.statements.byName[name] != nil:
		return pgwire.NewError(codeDuplicateStatement, "prepared statement %q already exists", name)
	case len(s.statements.byName) >= maxNamedObjectCount:
		return pgwire.NewError(codeLimitExceeded, "the session has %d prepared statements, which is the limit", len(s.statements.byName)).
			AddHint("Close unused statements.")
	}
	parsed, err := s.preparer.createStatement(string(sql), declaredTypes)
	if err != nil {
		return err
	}
	if err := s.transaction.CheckAllowed(parsed.plan); err != nil {
		return err
	}
	if parsed.plan.Copy != nil {
		return pgwire.NewError(codeNotSupported, "COPY is not supported in the extended protocol").AddHint("Send it as a simple query.")
	}
	parsed.isSingleUse = name == "" && parsed.parameterCount == 0 || sqlroute.HasRelativeTimeConstant(parsed.plan.SQL)
	parsed.hasRepeatedParameter = repeatsUntypedParameter(parsed.plan.SQL, parsed.parameterTypes)
	// If Bind follows, the execution reports any error without another round trip.
	// A named statement is run again, and each execution must have the result type of the first.
	if name != "" || parsed.hasRepeatedParameter || !s.client.isNextMessage(pgwire.TypeBind) {
		if err := s.preparer.describeStatement(parsed); err != nil {
			return err
		}
	}
	if err := s.statements.addStatement(name, parsed); err != nil {
		return err
	}
	s.client.sendEmpty(pgwire.TypeParseComplete)
	return nil
}

func (s *session) handleBind(body []byte) error {
	bound := &s.portals.unnamed
	if len(body) > 0 && body[0] != 0 {
		bound = &portal{savepointDepth: s.transaction.CountSavepoints()}
	}
	s.portals.closePortal(bound)
	if pgwire.IsAllocated(body) {
		bound.bindBody = body
	} else {
		bound.bindBody = append(bound.bindBody[:0], body...)
	}
	portalName, statementName, err := pgwire.DecodeBind(bound.bindBody, &bound.arguments)
	if err != nil {
		return err
	}
	prepared, err := s.findPlannedStatement(statementName)
	if err != nil {
		return err
	}
	if len(bound.arguments.Values) != prepared.parameterCount {
		return pgwire.NewError(codeProtocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d",
			len(bound.arguments.Values), statementName, prepared.parameterCount)
	}
	if err := s.transaction.CheckAllowed(prepared.plan); err != nil {
		return err
	}
	if len(portalName) > 0 {
		if s.portals.byName[string(portalName)] != nil {
			return pgwire.NewError(codeDuplicatePortal, "cursor %q already exists", portalName)
		}
		if len(s.portals.byName) >= maxNamedObjectCount {
			return pgwire.NewError(codeLimitExceeded, "the transaction has %d portals, which is the limit", len(s.portals.byName)).
				AddHint("Close unused portals.")
		}
		s.portals.byName[string(portalName)] = bound
		s.portals.addPending(bound)
	}
	s.client.memory.message.MoveTo(&bound.memory)
	byteCount := valueCopyCount*(len(body)+valueHeaderBytes*prepared.parameterCount) + textCopyCount*len(prepared.plan.SQL)
	if err := s.client.memory.reserveBytes(s.request.ctx, &bound.memory, byteCount); err != nil {
		return err
	}
	bound.statement = prepared
	s.client.sendEmpty(pgwire.TypeBindComplete)
	return nil
}

func (s *session) handleDescribe(body []byte) error {
	objectType, name, err := pgwire.DecodeObject(body)
	if err != nil {
		return err
	}
	if objectType == pgwire.ObjectPortal {
		described, err := s.portals.findPortal(name)
		if cursor := s.cursors[string(name)]; cursor != nil && err != nil {
			return s.client.sendPortalDescription(cursor.description, []int16{cursor.storedFormat})
		} else if err != nil {
			return err
		}
		if s.client.isNextMessage(pgwire.TypeExecute) {
			return s.handleDescribeAndExecute(described)
		}
		return s.describePortal(described)
	}
	described, err := s.findPlannedStatement(name)
	if err != nil {
		return err
	}
	if err := s.preparer.describeStatement(described); err != nil {
		return err
	}
	s.client.output = append(append(s.client.output, described.parameterDescription...), described.rowDescription...)
	return nil
}

func (s *session) describePortal(described *portal) error {
	if err := s.preparer.describeStatement(described.statement); err != nil {
		return err
	}
	return s.client.sendPortalDescription(described.statement.rowDescription, described.arguments.ResultFormats)
}

// handleDescribeAndExecute consumes the next message, an Execute, so that both take one round trip to the shard.
func (s *session) handleDescribeAndExecute(described *portal) error {
	message, err := s.client.reader.ReadMessage()
	if err != nil {
		return err
	}
	executed, rowLimit, err := s.decodeExecute(message.GetBody())
	isCombined := executed == described && !described.isStarted && described.statement.runsOnShards()
	if !isCombined {
		if err := s.describePortal(described); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return s.executePortal(executed, rowLimit, isCombined)
}

func (s *session) decodeExecute(body []byte) (executed *portal, rowLimit int, err error) {
	name, rowLimit, err := pgwire.DecodeExecute(body)
	if err != nil {
		return nil, 0, err
	}
	executed, err = s.portals.findPortal(name)
	return executed, rowLimit, err
}

func (s *session) handleExecute(body []byte) error {
	executed, rowLimit, err := s.decodeExecute(body)
	if err != nil {
		return err
	}
	return s.executePortal(executed, rowLimit, false)
}

func (s *session) executePortal(executed *portal, rowLimit int, needsDescription bool) error {
	if err := s.prefetchBeforeStatement(executed.statement.plan, executed); err != nil {
		return err
	}
	s.execution = execution{
		portal: executed, rowLimit: rowLimit, needsDescription: needsDescription,
		isLast: !s.client.discardsRows && s.client.isNextMessage(pgwire.TypeSync),
	}
	if !executed.isStarted {
		executed.isStarted = true
		defer executed.releaseArguments()
		if rowLimit == 0 && !s.execution.isLast {
			if isDone, err := s.runStatementBatch(executed, needsDescription); isDone {
				return err
			}
		}
		return s.executeStatement(&s.execution)
	}
	plan := executed.statement.plan
	s.lastStatementKind = plan.Kind
	switch {
	case s.transaction.IsFailed:
		return txn.ErrFailed
	case executed.prefetchedReply != nil:
		return s.sendPrefetchedReply(executed, rowLimit)
	case executed.cursor != nil:
		return s.runWithTimeout(plan, func() error { return s.dispatcher.executor.continueCursor(&s.execution) })
	case executed.bufferedReply != nil:
		s.relay.sendBufferedRows(executed, rowLimit)
	case plan.Kind == sqlroute.KindEmpty:
		s.client.sendEmpty(pgwire.TypeEmptyQueryResponse)
	case plan.CommandTag == selectCommandTag:
		s.client.sendCommandTag(selectCommandTag + " 0")
	default:
		return pgwire.NewError(codeWrongState, "the portal cannot be run again")
	}
	return nil
}

func (s *session) handleClose(body []byte) error {
	objectType, name, err := pgwire.DecodeObject(body)
	if err != nil {
		return err
	}
	if objectType == pgwire.ObjectStatement {
		s.statements.removeStatement(string(name))
	} else if closed, err := s.portals.findPortal(name); err == nil {
		s.portals.closePortal(closed)
		delete(s.portals.byName, string(name))
	}
	s.client.sendEmpty(pgwire.TypeCloseComplete)
	return nil
}
