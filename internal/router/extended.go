package router

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// The extended protocol. Parse and Bind only change the session: the shard is
// unknown until the parameters are, and a cut can change it until Execute.
//
// Some handlers wait for the type of the next message. That delays no reply,
// since a client must send Flush or Sync before it expects one.

func (s *session) isNextMessage(messageType byte) bool {
	nextType, err := s.reader.PeekType()
	return err == nil && nextType == messageType // The next read reports an error again.
}

func (s *session) handleParse(body []byte) error {
	nameBytes, sql, declaredTypes, err := pgwire.DecodeParse(body)
	if err != nil {
		return err
	}
	name := string(nameBytes)
	switch {
	case name == "":
		delete(s.statements, name)
	case s.statements[name] != nil:
		return pgwire.NewError(codeDuplicateStatement, "prepared statement %q already exists", name)
	case len(s.statements) >= maxNamedObjectCount:
		return pgwire.NewError(codeLimitExceeded, "the session has %d prepared statements, which is the limit", len(s.statements)).AddHint("Close unused statements.")
	}
	parsed, err := s.createStatement(string(sql), declaredTypes)
	if err != nil {
		return err
	}
	if err := s.transaction.checkAllowed(parsed.plan); err != nil {
		return err
	}
	if parsed.plan.Copy != nil {
		return pgwire.NewError(codeNotSupported, "COPY is not supported in the extended protocol").AddHint("Send it as a simple query.")
	}
	parsed.isSingleUse = name == "" && parsed.parameterCount == 0 || hasRelativeTime(parsed.plan.SQL)
	// If Bind follows, the execution reports any error without another round trip.
	if !s.isNextMessage(pgwire.TypeBind) {
		if err := s.describeStatement(parsed); err != nil {
			return err
		}
	}
	s.statements[name] = parsed
	s.sendEmpty(pgwire.TypeParseComplete)
	return nil
}

func (s *session) findStatement(name []byte) (*statement, error) {
	if found := s.statements[string(name)]; found != nil {
		return found, nil
	}
	if len(name) == 0 {
		return nil, pgwire.NewError(codeUndefinedStatement, "unnamed prepared statement does not exist")
	}
	return nil, pgwire.NewError(codeUndefinedStatement, "prepared statement %q does not exist", name)
}

func (s *session) handleBind(body []byte) error {
	bound := &s.unnamedPortal
	if len(body) > 0 && body[0] != 0 {
		bound = &portal{}
	}
	s.closePortal(bound)
	bound.bindBody = append(bound.bindBody[:0], body...)
	portalName, statementName, err := pgwire.DecodeBind(bound.bindBody, &bound.arguments)
	if err != nil {
		return err
	}
	prepared, err := s.findStatement(statementName)
	if err != nil {
		return err
	}
	if len(bound.arguments.Values) != prepared.parameterCount {
		return pgwire.NewError(codeProtocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d",
			len(bound.arguments.Values), statementName, prepared.parameterCount)
	}
	if err := s.transaction.checkAllowed(prepared.plan); err != nil {
		return err
	}
	if len(portalName) > 0 {
		if s.namedPortals[string(portalName)] != nil {
			return pgwire.NewError(codeDuplicatePortal, "cursor %q already exists", portalName)
		}
		if len(s.namedPortals) >= maxNamedObjectCount {
			return pgwire.NewError(codeLimitExceeded, "the transaction has %d portals, which is the limit", len(s.namedPortals)).AddHint("Close unused portals.")
		}
		s.namedPortals[string(portalName)] = bound
	}
	bound.statement = prepared
	s.sendEmpty(pgwire.TypeBindComplete)
	return nil
}

func (s *session) handleDescribe(body []byte) error {
	objectType, name, err := pgwire.DecodeObject(body)
	if err != nil {
		return err
	}
	if objectType == pgwire.ObjectPortal {
		described, err := s.findPortal(name)
		if err != nil {
			return err
		}
		if s.isNextMessage(pgwire.TypeExecute) {
			return s.handleDescribeAndExecute(described)
		}
		return s.describePortal(described)
	}
	described, err := s.findStatement(name)
	if err != nil {
		return err
	}
	if err := s.describeStatement(described); err != nil {
		return err
	}
	s.output = append(append(s.output, described.parameterDescription...), described.rowDescription...)
	return nil
}

func (s *session) describePortal(described *portal) error {
	if err := s.describeStatement(described.statement); err != nil {
		return err
	}
	return s.sendRowDescription(described.statement.rowDescription, func(fields []pgproto3.FieldDescription) []pgproto3.FieldDescription {
		for index := range fields {
			fields[index].Format = pgwire.GetFormat(described.arguments.ResultFormats, index)
		}
		return fields
	})
}

// handleDescribeAndExecute consumes the next message, an Execute, so that both take one round trip to the shard.
func (s *session) handleDescribeAndExecute(described *portal) error {
	message, err := s.reader.ReadMessage()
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
	executed, err = s.findPortal(name)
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
	s.execution = execution{portal: executed, rowLimit: rowLimit, needsDescription: needsDescription, isLast: s.isNextMessage(pgwire.TypeSync)}
	if !executed.isStarted {
		executed.isStarted = true
		return s.executeStatement(&s.execution)
	}
	plan := executed.statement.plan
	s.lastStatementKind = plan.Kind
	switch {
	case s.transaction.isFailed:
		return errFailedTransaction
	case executed.cursor != nil:
		return s.fetchFromCursor(&s.execution)
	case executed.bufferedReply != nil:
		s.sendBufferedRows(executed, rowLimit)
	case plan.Kind == sqlroute.KindEmpty:
		s.sendEmpty(pgwire.TypeEmptyQueryResponse)
	case plan.CommandTag == selectCommandTag:
		s.sendCommandTag(selectCommandTag + " 0")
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
		delete(s.statements, string(name))
	} else if closed, err := s.findPortal(name); err == nil {
		s.closePortal(closed)
		delete(s.namedPortals, string(name))
	}
	s.sendEmpty(pgwire.TypeCloseComplete)
	return nil
}
