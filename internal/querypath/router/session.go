package router

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// flushThresholdBytes is the size from which output is written before the client asks for it.
const flushThresholdBytes = 64 << 10

// session runs the PostgreSQL protocol with one client. components.go builds the components that do the rest.
type session struct {
	router    *router
	processID uint32
	cancelKey [4]byte

	client        *clientConn
	request       *requestControl
	transaction   *transaction
	statements    *preparedStatements
	portals       *portalSet
	cursors       cursorSet
	dump          schemaDump
	shards        *shardConnector
	migrator      *migrator
	preparer      *statementPreparer
	relay         *replyRelay
	advisoryLocks *advisoryLocks
	settings      *sessionSettings
	control       *transactionControl
	dispatcher    *dispatcher

	// execution is scratch space that makes a statement allocation-free.
	execution execution
	// isSkippingToSync is true after an error in the extended protocol.
	isSkippingToSync bool
	// lastStatementKind is that of the running request, or zero. It outlasts the portal, which COMMIT closes.
	lastStatementKind sqlroute.Kind
	// requestStatementCount is the number of statements that the running request has executed.
	requestStatementCount int
	// knowsOfDrain is true once the client has been sent drainingParameter.
	knowsOfDrain bool
	// idleSince is the router's clock at which the session became idle outside a transaction, or sessionBusy, or sessionDrained.
	idleSince atomic.Int64
}

func (s *session) close() {
	s.router.unregisterSession(s)
	s.advisoryLocks.dropAdvisoryLocks()
	for len(s.request.participants) > 0 {
		s.request.participants[0].releaseConnection()
	}
	s.shards.listener.closeSubscription()
	s.migrator.closeMigration()
	s.request.cancelCtx(nil)
	s.portals.closePortals()
	s.cursors.closeFromDepth(committedDepth)
	s.statements.removeNamedStatements()
	s.statements.removeStatement("")
	s.client.memory.message.Release()
	s.client.memory.output.Release()
}

func (s *session) sendReady() error {
	if s.shards.listener.isReceiving() {
		if err := s.shards.listener.appendNotifications(); err != nil {
			return err
		}
	}
	s.request.mayHaveCommitted = false
	s.settings.reportParameters()
	s.client.output = pgwire.AppendMessage(s.client.output, pgwire.TypeReadyForQuery, s.transaction.GetStatus())
	return s.client.flushOutput()
}

// serveClient handles messages until the connection is unusable.
func (s *session) serveClient() error {
	for isIdle, endsRequest := true, true; ; {
		s.client.memory.message.Release()
		usesNoStatement := endsRequest && s.transaction.IsEmpty() && s.portals.unnamed.statement == nil && len(s.portals.byName) == 0
		if usesNoStatement {
			s.statements.setIdle(s.router, true)
		}
		message, err := s.readClientMessage(endsRequest)
		if usesNoStatement {
			s.statements.setIdle(s.router, false)
		}
		if message == nil {
			return err
		}
		if endsRequest {
			s.request.startTime = s.router.readClock()
			s.relay.stream.recordProgress(s.transaction.clock.startTime, s.request.startTime)
		}
		if isIdle {
			s.request.forgetCancellation()
		}
		messageType := message.GetType()
		switch messageType {
		case pgwire.TypeTerminate:
			return io.EOF
		case pgwire.TypeSync:
			s.isSkippingToSync = false
		}
		if s.isSkippingToSync {
			continue
		}
		endsRequest = messageType == pgwire.TypeSync || messageType == pgwire.TypeQuery || messageType == pgwire.TypeFunctionCall
		isIdle = endsRequest || messageType == pgwire.TypeFlush
		if err == nil {
			err = s.handleMessage(message)
		}
		if err := s.finishMessage(err, endsRequest); err != nil {
			return err
		}
	}
}

// finishMessage reports the result of a message. With endsRequest, it ends the implicit transaction and sends ReadyForQuery.
func (s *session) finishMessage(result error, endsRequest bool) error {
	wasSingleRead := endsRequest && result == nil && s.requestStatementCount == 1 && s.execution.isSingleRead()
	kind := classifyRequest(s.lastStatementKind)
	if endsRequest {
		s.execution.portal, s.lastStatementKind, s.requestStatementCount = nil, 0, 0
		s.dispatcher.executor.route.ReleaseTexts()
	}
	if result == nil && endsRequest && !s.transaction.IsExplicit {
		result = s.control.commitTransaction()
	}
	if result != nil {
		clientError := convertError(result, pgwire.SeverityError)
		if clientError == nil || endsSession(result) {
			return result
		}
		s.control.failTransaction()
		s.client.sendMessage(clientError)
		s.router.metrics.recordError(clientError.Code)
		s.control.observer.timer.finishStatement(0, clientError.Code)
		s.isSkippingToSync = !endsRequest
	}
	if endsRequest {
		now := s.router.readClock()
		s.router.metrics.durations.RecordRequest(s.processID, kind, now-s.request.startTime)
		s.control.observer.timer.finishStatement(now, "")
		s.execution = execution{} // Its text has no reservation any more.
	}
	switch {
	case endsRequest && s.router.drainStartTime.Load() != 0:
		return s.sendReadyWhileDraining(wasSingleRead)
	case endsRequest:
		return s.sendReady()
	case result != nil || len(s.client.output) > flushThresholdBytes:
		return s.client.flushOutput()
	}
	return nil
}

// endsSession reports whether err is a FATAL error, as that of a timeout or of a shard that refuses the session's role.
func endsSession(err error) bool {
	wireError, isFound := errors.AsType[*pgwire.Error](err)
	return isFound && wireError.IsFatal()
}

func (s *session) handleMessage(message pgwire.Message) error {
	switch body := message.GetBody(); message.GetType() {
	case pgwire.TypeQuery:
		return s.handleQuery(body)
	case pgwire.TypeParse:
		return s.handleParse(body)
	case pgwire.TypeBind:
		return s.handleBind(body)
	case pgwire.TypeDescribe:
		return s.handleDescribe(body)
	case pgwire.TypeExecute:
		return s.handleExecute(body)
	case pgwire.TypeClose:
		return s.handleClose(body)
	case pgwire.TypeFlush:
		return s.client.flushOutput()
	case pgwire.TypeSync:
		if s.transaction.IsExplicit {
			return s.prefetchPendingPortals()
		}
		return nil
	case pgwire.TypeCopyData, pgwire.TypeCopyDone, pgwire.TypeCopyFail:
		// PostgreSQL also ignores the COPY messages that follow a refused COPY.
		return nil
	case pgwire.TypeFunctionCall:
		return pgwire.NewError(codeNotSupported, "the router does not support the function call protocol").
			AddHint("Call the function in a SELECT.")
	}
	return fmt.Errorf("%w: unexpected type %q", pgwire.ErrMalformed, message.GetType())
}

// handleQuery runs the statements of a simple query in one implicit transaction.
func (s *session) handleQuery(body []byte) error {
	sql, err := pgwire.DecodeString(body)
	if err != nil {
		return err
	}
	s.statements.removeStatement("")
	s.portals.closePortal(&s.portals.unnamed)
	texts, err := s.router.planner.SplitStatements(string(sql))
	if err != nil {
		return err
	}
	if len(texts) == 0 {
		return s.answerEmptyQuery()
	}
	if isDumpSession(s.settings.startupSettings) {
		return s.runDumpStatements(texts)
	}
	for index, text := range texts {
		if err := s.runSimpleStatement(text, index == len(texts)-1); err != nil {
			return err
		}
		if index == len(texts)-1 && !s.transaction.IsExplicit && s.transaction.Pinned != nil {
			return s.commitBeforeCommandTag()
		}
		if len(s.client.output) > flushThresholdBytes {
			if err := s.client.flushOutput(); err != nil {
				return err
			}
		}
	}
	return nil
}

// runSimpleStatement runs one statement of a simple query. isLast is execution.isLast.
func (s *session) runSimpleStatement(text string, isLast bool) error {
	parsed, err := s.preparer.createSimpleStatement(text)
	if err != nil {
		return err
	}
	if err := s.prefetchBeforeStatement(parsed.plan, nil); err != nil {
		return err
	}
	s.execution = execution{portal: s.preparer.createSimplePortal(parsed), needsDescription: true, isSimpleQuery: true, isLast: isLast}
	return s.executeStatement(&s.execution)
}

// commitBeforeCommandTag commits the implicit transaction of a simple query, whose last tag reports that commit.
func (s *session) commitBeforeCommandTag() error {
	var tag pgwire.Message
	s.client.output, tag = cutCommandTag(s.client.output)
	tag = slices.Clone(tag)
	if err := s.control.commitTransaction(); err != nil {
		return err
	}
	s.client.output = append(s.client.output, tag...)
	return nil
}

// cutCommandTag separates the CommandComplete with which messages ends. If it ends otherwise, tag is nil.
func cutCommandTag(messages []byte) (preceding []byte, tag pgwire.Message) {
	for rest := messages; len(rest) > 0; {
		tag, rest = pgwire.SplitMessage(rest)
	}
	if tag == nil || tag.GetType() != pgwire.TypeCommandComplete {
		return messages, nil
	}
	return messages[:len(messages)-len(tag)], tag
}

// executeStatement runs one statement of either protocol and appends its reply to the output.
func (s *session) executeStatement(e *execution) error {
	plan := e.portal.statement.plan
	s.lastStatementKind = plan.Kind
	s.requestStatementCount++
	s.control.observer.timer.beginStatement(s.router, plan, s.request.startTime, s.requestStatementCount == 1)
	if err := s.dispatcher.admitStatement(plan, s.request.startTime); err != nil {
		return err
	}
	if plan.Kind == sqlroute.KindEmpty {
		return s.answerEmptyQuery()
	}
	if moved := s.findCursorPortal(plan); moved != nil {
		return s.movePortal(plan, moved)
	}
	return s.runWithTimeout(plan, func() error { return s.dispatcher.runStatement(e) })
}

// forgetDescribedVersion follows a sign that the result type of the running statement has changed.
func (s *session) forgetDescribedVersion() {
	if running := s.execution.portal; running != nil && running.statement != nil {
		running.statement.describedVersion = unknownVersion
	}
}
