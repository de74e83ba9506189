package pool

import (
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	maxCachedStatementCount = 256
	maxCachedStatementBytes = 64 << 10
	// maxStatementCacheBytes limits the sum of the texts that one connection keeps alive.
	maxStatementCacheBytes = 1 << 20
	// maxRetainedBufferBytes is the largest write buffer that outlives its batch.
	maxRetainedBufferBytes = 64 << 10
)

// The transaction statuses of ReadyForQuery.
const (
	StatusIdle          = 'I'
	StatusInTransaction = 'T'
	StatusFailed        = 'E'
)

// ErrUnavailable is the cause of every error that means that a primary could
// not be reached or that the connection to it was lost.
var ErrUnavailable = errors.New("the primary is unavailable")

// Statement identifies a prepared statement.
type Statement struct {
	SQL string
	// ParameterTypes has four bytes for each OID.
	ParameterTypes string
	// ParserSettings has the values of the settings that affect the meaning of constants in SQL.
	ParserSettings string
	// SchemaVersion keeps a statement from being reused after a migration, which can change its result type.
	SchemaVersion int64
	// ResolutionHash keeps it from being reused after other DDL that gives a name in SQL another overload, cast or default.
	ResolutionHash uint64
	// IsSingleUse keeps the statement out of the cache.
	IsSingleUse bool
}

// Connection is one backend session. The Queue methods build a batch, Send
// writes it with a Sync, and ReadMessage reads the replies up to ReadyForQuery.
// Only Interrupt and CancelStatement may be called concurrently.
type Connection struct {
	// Parameters has the values that the server has reported by ParameterStatus.
	Parameters map[string]string

	owner     *rolePool
	socket    *net.TCPConn
	stream    net.Conn
	reader    *pgwire.Reader
	batch     []byte
	processID uint32
	// roleVersion is roleDefinition.version before the dial.
	roleVersion int64
	lease       *lease
	isClosed    atomic.Bool
	// lacksPostmasterCheck is true if the session's statements cannot detect the death of the postmaster.
	lacksPostmasterCheck bool
	// walWatch belongs to the heartbeats' connection.
	walWatch walWatch
	// isCounted is true while the session is in server.connectionCount. It requires server.mutex.
	isCounted           bool
	cannotCountSessions bool
	// logReport is the last size of the server's log that the session has reported since logSizeSQL set logSizeSetting, or nil.
	logReport  *logReport
	logSizeSQL string
	rowAge     rowAge
	// onNotification is nil unless the connection is that of a Listener.
	onNotification func(pgproto3.NotificationResponse)

	status byte
	// isBusy is true from Send until ReadyForQuery.
	isBusy bool
	// needsSync is true from SendWithoutSync until the next write.
	needsSync bool
	// hasUnreadSync is true if the next ReadyForQuery belongs to an earlier holder.
	hasUnreadSync bool
	// isCommitNotReplicated is true if the current or last batch received that warning.
	isCommitNotReplicated bool
	// settingsSQL is the Request.SettingsSQL that the session has.
	settingsSQL string
	// isSettingDefined has the custom settings of which that is known.
	isSettingDefined map[string]bool
	needsReset       bool
	slot             slot
	releaseTime      time.Duration

	statementNames     *simplelru.LRU[Statement, string]
	lastStatementIndex int
	cachedBytes        int
	resolutionHash     uint64
	// warmedStatements has the statements that Pool.WarmUp has attempted.
	warmedStatements map[Statement]bool
	// unconfirmed has the Parse messages of the batch without a ParseComplete yet, in order.
	unconfirmed []Statement
	// evictedNames are closed at the start of the next batch, where no error can skip the Close.
	evictedNames []string
}

// SetAdmitter makes admitter decide on the memory of large replies. The holder must set nil before Release.
func (c *Connection) SetAdmitter(admitter pgwire.Admitter) { c.reader.Admitter = admitter }

// UsesSharedSlot reports whether an acquired connection counts against the ordinary limit of key. It may be called concurrently.
func (c *Connection) UsesSharedSlot(key Key) bool {
	return !c.slot.isDedicated && key == Key{shard: c.owner.server.shard, user: c.owner.user}
}

// GetStatus returns the transaction status of the last ReadyForQuery.
func (c *Connection) GetStatus() byte { return c.status }

// IsCommitNotReplicated reports whether the last batch received the warning of postgres.ErrCommitNotReplicated.
func (c *Connection) IsCommitNotReplicated() bool { return c.isCommitNotReplicated }

// Interrupt closes the socket, which fails a blocked call and makes the server
// roll back. It never cancels a commit. The holder must still call Release.
func (c *Connection) Interrupt() {
	if !c.isClosed.Swap(true) {
		_ = c.socket.Close() // Nothing can be done about a failure.
	}
}

// IsAlive reports whether an idle connection is open and has no unread input,
// such as the server's shutdown message. It costs one system call.
func (c *Connection) IsAlive() bool {
	rawSocket, err := c.socket.SyscallConn()
	if err != nil {
		return false
	}
	var peekErr error
	err = rawSocket.Control(func(descriptor uintptr) {
		var input [1]byte
		_, _, peekErr = syscall.Recvfrom(int(descriptor), input[:], syscall.MSG_PEEK|syscall.MSG_DONTWAIT) //nolint:gosec // A file descriptor.
	})
	return err == nil && errors.Is(peekErr, syscall.EAGAIN)
}

// ClearStatementCache makes later batches prepare their statements again.
func (c *Connection) ClearStatementCache() { c.statementNames.Purge() }

// SwapResolutionHash records the Statement.ResolutionHash under which the session runs stored code, whose plans the
// backend keeps. It reports whether that has run under another one, or if ForgetResolutionHash was called.
func (c *Connection) SwapResolutionHash(hash uint64) (isChanged bool) {
	isChanged, c.resolutionHash = c.resolutionHash != 0 && c.resolutionHash != hash, hash
	return isChanged
}

// ForgetResolutionHash makes the next SwapResolutionHash report a change.
func (c *Connection) ForgetResolutionHash() { c.resolutionHash = math.MaxUint64 }

// ForgetSettings must follow a statement that changes a setting of the session. The next holder then gets its settings anew.
func (c *Connection) ForgetSettings() { c.settingsSQL = "unknown" }

// QueueParse queues a Parse unless the statement is cached, and returns the statement's name.
func (c *Connection) QueueParse(statement Statement) string {
	if len(c.batch) == 0 {
		for _, name := range c.evictedNames {
			c.batch = pgwire.AppendObjectMessage(c.batch, pgwire.TypeClose, pgwire.ObjectStatement, name)
		}
		c.evictedNames = nil
	}
	var name string
	if !statement.IsSingleUse && len(statement.SQL) <= maxCachedStatementBytes {
		if cachedName, isCached := c.statementNames.Get(statement); isCached {
			return cachedName
		}
		c.lastStatementIndex++
		name = "pgrekey_" + strconv.Itoa(c.lastStatementIndex)
		c.statementNames.Add(statement, name)
		c.cachedBytes += len(statement.SQL)
		for c.cachedBytes > maxStatementCacheBytes {
			c.statementNames.RemoveOldest()
		}
	}
	c.unconfirmed = append(c.unconfirmed, statement)
	c.batch = pgwire.AppendParse(c.batch, name, statement.SQL, statement.ParameterTypes)
	return name
}

// QueueBind queues the creation of a portal.
func (c *Connection) QueueBind(portalName string, statement Statement, arguments *pgwire.Arguments) {
	statementName := c.QueueParse(statement)
	c.batch = pgwire.AppendBind(c.batch, portalName, statementName, arguments)
}

// QueueDescribe queues a Describe.
func (c *Connection) QueueDescribe(objectType byte, name string) {
	c.batch = pgwire.AppendObjectMessage(c.batch, pgwire.TypeDescribe, objectType, name)
}

// QueueClosePortal queues a Close of a portal.
func (c *Connection) QueueClosePortal(portalName string) {
	c.batch = pgwire.AppendObjectMessage(c.batch, pgwire.TypeClose, pgwire.ObjectPortal, portalName)
}

// QueueExecute queues an Execute.
func (c *Connection) QueueExecute(portalName string, rowLimit int) {
	c.batch = pgwire.AppendExecute(c.batch, portalName, rowLimit)
}

// QueueCopy queues a COPY FROM STDIN with all its data. After an error the server ignores the data.
func (c *Connection) QueueCopy(sql string, data []byte) {
	c.QueueBind("", Statement{SQL: sql}, &pgwire.Arguments{})
	c.QueueExecute("", 0)
	c.batch = pgwire.AppendMessage(c.batch, pgwire.TypeCopyData, data...)
	c.batch = pgwire.AppendMessage(c.batch, pgwire.TypeCopyDone)
}

// Send writes the batch and a Sync with one call.
func (c *Connection) Send() error {
	c.batch = pgwire.AppendMessage(c.batch, pgwire.TypeSync)
	return c.writeBatch()
}

func (c *Connection) writeBatch() error {
	c.isBusy, c.isCommitNotReplicated, c.needsSync = true, false, false
	_, err := c.stream.Write(c.batch)
	if c.batch = c.batch[:0]; cap(c.batch) > maxRetainedBufferBytes {
		c.batch = nil
	}
	if err != nil {
		return c.markLost(err)
	}
	return nil
}

// markLost closes the connection and returns an ErrUnavailable with the text of cause.
func (c *Connection) markLost(cause error) error {
	c.Interrupt()
	return fmt.Errorf("%w: the connection to %s failed: %s", ErrUnavailable, c.owner.server.address, cause.Error())
}

// ReadMessage returns the next reply, valid until the next call. It consumes the
// messages that concern only the connection. An error wraps ErrUnavailable, unless it is the Admitter's and comes with a message.
func (c *Connection) ReadMessage() (pgwire.Message, error) {
	for {
		message, err := c.reader.ReadMessage()
		if err != nil && message != nil {
			return message, err
		} else if err != nil {
			return nil, c.markLost(err)
		}
		if c.hasUnreadSync && c.skipLateSyncReply(message) {
			continue
		}
		switch message.GetType() {
		case pgwire.TypeBindComplete, pgwire.TypeCloseComplete:
		case pgwire.TypeParseComplete:
			c.unconfirmed = c.unconfirmed[min(1, len(c.unconfirmed)):]
		case pgwire.TypeParameterStatus:
			var parameter pgproto3.ParameterStatus
			if err := parameter.Decode(message.GetBody()); err != nil {
				return nil, c.markLost(err)
			}
			c.Parameters[parameter.Name] = parameter.Value
		case pgwire.TypeNoticeResponse:
			switch pgwire.FindNoticeField(message, pgwire.FieldCode) {
			case codeLogSize:
				c.recordLogSize(pgwire.FindNoticeField(message, pgwire.FieldMessage))
				continue
			case codeRecentRow:
				c.recordRecentRow(pgwire.FindNoticeField(message, pgwire.FieldMessage))
				continue
			}
			if pgwire.FindNoticeField(message, pgwire.FieldRoutine) != postgres.ReplicationWaitRoutine {
				return message, nil
			}
			c.isCommitNotReplicated = true
			c.owner.server.revokeLease()
		case pgwire.TypeNotificationResponse:
			if err := c.relayNotification(message); err != nil {
				return nil, err
			}
		case pgwire.TypeErrorResponse:
			if c.needsSync {
				_ = c.Send() // The next read reports a failure.
			}
			return message, nil
		case pgwire.TypeReadyForQuery:
			c.finishBatch(message.GetBody()[0])
			return message, nil
		default:
			return message, nil
		}
	}
}

func (c *Connection) finishBatch(status byte) {
	for _, statement := range c.unconfirmed {
		c.statementNames.Remove(statement)
	}
	c.unconfirmed, c.status, c.isBusy = nil, status, false
}

// Query runs sql by the simple protocol and returns the values of the last row.
// An error of the server is a *pgwire.Error.
func (c *Connection) Query(sql string) (values []string, err error) {
	if err := c.sendQuery(sql); err != nil {
		return nil, err
	}
	return c.readQueryResult()
}

func (c *Connection) sendQuery(sql string) error {
	c.batch = pgwire.AppendStringMessage(c.batch, pgwire.TypeQuery, sql)
	return c.writeBatch()
}

func (c *Connection) readQueryResult() (values []string, err error) {
	for c.isBusy {
		message, readErr := c.ReadMessage()
		if readErr != nil {
			return nil, readErr
		}
		switch message.GetType() {
		case pgwire.TypeErrorResponse:
			err = pgwire.DecodeError(message)
		case pgwire.TypeDataRow:
			var row pgproto3.DataRow
			err, values = row.Decode(message.GetBody()), nil
			for _, value := range row.Values {
				values = append(values, string(value))
			}
		}
	}
	if c.isCommitNotReplicated {
		return nil, postgres.ErrCommitNotReplicated
	}
	return values, err
}

// queryWithTimeout is Query, but loses the connection after internalQueryTimeout.
func (c *Connection) queryWithTimeout(sql string) ([]string, error) {
	defer time.AfterFunc(internalQueryTimeout, c.Interrupt).Stop()
	return c.Query(sql)
}
