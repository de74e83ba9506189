package router

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/shadow"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// flushThresholdBytes is the size from which output is written before the client asks for it.
const flushThresholdBytes = 64 << 10

// session is one client connection. Only the fields after mutex are shared with other goroutines.
type session struct {
	router *router
	// ctx ends with the router.
	ctx       context.Context
	client    net.Conn
	reader    *pgwire.Reader
	output    []byte
	user      string
	processID uint32
	cancelKey [4]byte

	startupSettings []sqlroute.Setting
	// environment has the settings that apply outside a transaction.
	environment *environment
	// reportedEnvironment is the one that the client's ParameterStatus values came from.
	reportedEnvironment *environment
	transaction         transaction
	// observed has the transaction's statements for the shadow report, or is nil.
	observed *shadow.Transaction
	// migration is nil unless the transaction has run DDL.
	migration *sessionMigration
	// lockHolder is nil unless the session holds an advisory lock.
	lockHolder *participant

	statements      map[string]*statement
	unnamedPortal   portal
	namedPortals    map[string]*portal
	lastCursorIndex int
	// isSkippingToSync is true after an error in the extended protocol.
	isSkippingToSync bool
	// copyReadDone, unless nil, is closed when the goroutine of the last COPY FROM has stopped using reader.
	copyReadDone <-chan struct{}
	// preferredShard answers the statements that any shard can answer, or is empty.
	preferredShard string

	// Scratch space that makes an execution allocation-free.
	execution      execution
	route          sqlroute.Route
	shardArguments pgwire.Arguments
	fenceArguments fenceArguments

	// requestStartTime is the router's clock at the first message of the running request.
	requestStartTime time.Duration
	// lastStatementKind is that of the running request, or zero. It outlasts the portal, which COMMIT closes.
	lastStatementKind sqlroute.Kind
	// requestStatementCount is the number of statements that the running request has executed.
	requestStatementCount int
	// knowsOfDrain is true once the client has been sent drainingParameter.
	knowsOfDrain bool

	mutex sync.Mutex
	// idleSince is the router's clock at which the session became idle outside a transaction, or sessionBusy, or sessionDrained.
	idleSince atomic.Int64
	// requestCtx ends with a CancelRequest. It is replaced, under mutex, before the next request.
	requestCtx       context.Context
	cancelRequestCtx context.CancelCauseFunc
	// participants has every connection that the session holds.
	participants []*participant
}

func newSession(ctx context.Context, r *router, client net.Conn) *session {
	s := &session{router: r, ctx: ctx, client: client, statements: map[string]*statement{}, namedPortals: map[string]*portal{}}
	s.requestCtx, s.cancelRequestCtx = context.WithCancelCause(ctx)
	return s
}

func (s *session) close() {
	s.router.unregisterSession(s)
	s.dropAdvisoryLocks()
	for len(s.participants) > 0 {
		s.participants[0].release()
	}
	s.closeMigration()
	s.cancelRequestCtx(nil)
}

func (s *session) send(message pgproto3.Message) { s.output = pgwire.AppendEncoded(s.output, message) }

func (s *session) sendEmpty(messageType byte) { s.output = pgwire.AppendMessage(s.output, messageType) }

func (s *session) sendCommandTag(tag string) {
	s.output = pgwire.AppendStringMessage(s.output, pgwire.TypeCommandComplete, tag)
}

func (s *session) sendWarning(code, message string) {
	s.send(&pgproto3.NoticeResponse{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: code, Message: message})
}

func (s *session) sendReady() error {
	s.reportParameters()
	s.output = pgwire.AppendMessage(s.output, pgwire.TypeReadyForQuery, s.transaction.getStatus())
	return s.flush()
}

func (s *session) flush() error {
	if len(s.output) == 0 {
		return nil
	}
	_, err := s.client.Write(s.output)
	if s.output = s.output[:0]; cap(s.output) > 2*flushThresholdBytes {
		s.output = nil
	}
	return err
}

// serve handles messages until the connection is unusable.
func (s *session) serve() error {
	for isIdle, endsRequest := true, true; ; {
		message, err := s.readClientMessage(endsRequest)
		if err != nil {
			return err
		}
		if endsRequest {
			s.requestStartTime = s.router.readClock()
		}
		if isIdle {
			s.forgetCancellation()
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
		if err := s.finishMessage(s.handleMessage(message), endsRequest); err != nil {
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
	}
	if result == nil && endsRequest && !s.transaction.isExplicit {
		result = s.commitTransaction()
	}
	if result != nil {
		clientError := convertError(result, pgwire.SeverityError)
		if clientError == nil {
			return result
		}
		s.failTransaction()
		s.send(clientError)
		s.router.metrics.recordError(clientError.Code)
		s.isSkippingToSync = !endsRequest
	}
	if endsRequest {
		s.router.metrics.durations.RecordRequest(s.processID, kind, s.router.readClock()-s.requestStartTime)
	}
	switch {
	case endsRequest && s.router.drainStartTime.Load() != 0:
		return s.sendReadyWhileDraining(wasSingleRead)
	case endsRequest:
		return s.sendReady()
	case result != nil || len(s.output) > flushThresholdBytes:
		return s.flush()
	}
	return nil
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
		return s.flush()
	case pgwire.TypeSync, pgwire.TypeCopyData, pgwire.TypeCopyDone, pgwire.TypeCopyFail:
		// PostgreSQL also ignores the COPY messages that follow a refused COPY.
		return nil
	case pgwire.TypeFunctionCall:
		return pgwire.NewError(codeNotSupported, "the router does not support the function call protocol").AddHint("Call the function in a SELECT.")
	}
	return fmt.Errorf("%w: unexpected type %q", pgwire.ErrMalformed, message.GetType())
}

// handleQuery runs the statements of a simple query in one implicit transaction.
func (s *session) handleQuery(body []byte) error {
	sql, err := pgwire.DecodeString(body)
	if err != nil {
		return err
	}
	delete(s.statements, "")
	s.closePortal(&s.unnamedPortal)
	texts, err := sqlroute.SplitStatements(string(sql))
	if err != nil {
		return err
	}
	if len(texts) == 0 {
		return s.answerEmptyQuery()
	}
	for index, text := range texts {
		parsed, err := s.createSimpleStatement(text)
		if err != nil {
			return err
		}
		s.execution = execution{portal: &portal{statement: parsed}, needsDescription: true, isSimpleQuery: true, isLast: index == len(texts)-1}
		if err := s.executeStatement(&s.execution); err != nil {
			return err
		}
		if len(s.output) > flushThresholdBytes {
			if err := s.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}
