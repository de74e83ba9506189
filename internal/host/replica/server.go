package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// incompleteNameSuffix makes an application_name that is not in synchronous_standby_names.
const incompleteNameSuffix = "_incomplete"

const (
	// recoveryTimeout is how long a starting standby may stay in one WAL segment.
	recoveryTimeout       = 10 * time.Minute
	recoveryCheckInterval = time.Second
	shutdownTimeout       = time.Minute
)

// PostgreSQL logs these messages, and retries without end, when a standby lacks WAL.
const (
	// walEndedMessage is final for a detached standby, as after a crash while it received the first segment of a timeline again.
	walEndedMessage = "waiting for WAL to become available"
	// walRemovedMessage is the primary's error.
	walRemovedMessage = "has already been removed"
)

var errLacksWAL = errors.New("it lacks the WAL to reach a consistent state")

// server is the knowledge about one postmaster. It is reset when the postmaster exits.
type server struct {
	// postmaster is nil if none is running.
	postmaster   *process.Process
	isAccepting  bool
	isConfigured bool
	pausedSince  time.Time
	// lacksSnapshot is true for a consistent standby that accepts no connection. See snapshot.go.
	lacksSnapshot bool
	// logOffset is the size of the log before the postmaster started, or nil if an earlier agent started it.
	logOffset *int64
	// retentionBytes is the max_slot_wal_keep_size in postgresql.conf.
	retentionBytes int64
	// promotedTerm is the term in which this agent promoted the postmaster, or 0.
	promotedTerm int64
	// isCaughtUp is shardmap.Vote.IsCaughtUp.
	isCaughtUp bool
	// hasUnreportedWAL is true if pg_wal may end after the position of PostgreSQL's own receiver.
	hasUnreportedWAL bool
	// detachedVote has the Position and ReceivedLSN of a standby that receives no WAL and has replayed all, or is nil.
	detachedVote *shardmap.Vote
	// slotHolds is the result of slotHoldsQuery at slotCheckTime.
	slotHolds     map[string]slotHold
	slotCheckTime time.Time
	// excludedName is a standby whose acknowledgements the primary does not count, because it is being replaced, or "".
	excludedName string
	// attachment is nil unless the standby is configured to stream.
	attachment *replicastep.Attachment
	// conn is a cached connection to the instance, or nil.
	conn *pgx.Conn
}

// supervisor starts, configures and stops the postmaster.
type supervisor struct {
	manager   *Manager
	logger    *slog.Logger
	instance  *postgres.Instance
	self      *groupMember
	files     *dataFiles
	timelines *historyFiles
	settings  *configurator
	spareSlot *spareSlotFile
	server    server
	// failureCount is the number of failed starts and stalls since the standby last made progress.
	failureCount int
	// isRewindProven is true if this agent began a rewind of a proven disk, and has not let the replica acknowledge commits since.
	// It is not stored, because a restored disk could have an old rewindingMarker.
	isRewindProven bool
}

func (s *supervisor) hasUsableData() bool {
	return s.files.hasCompleteData() && !s.files.hasForeignWAL() && s.failureCount < maxFailureCount
}

// discardFailedServer kills what is left of a postmaster that has exited, or whose data directory was replaced.
// It also ends a shutdown that another process requested, during which the routers' statements fail.
func (s *supervisor) discardFailedServer() error {
	postmaster := s.server.postmaster
	if postmaster == nil ||
		!postmaster.HasExited() && (!s.server.isAccepting || s.instance.IsLockedBy(postmaster) && !s.instance.IsStopping()) {
		return nil
	}
	s.logger.Warn("PostgreSQL has exited, is shutting down or has lost its data directory", "pid", postmaster.PID)
	return s.killServer()
}

// killServer returns when no process of the instance is left.
func (s *supervisor) killServer() error {
	s.closeConnections()
	defer s.resetServer()
	return s.instance.Kill()
}

// stopServer shuts the instance down cleanly, if it can.
func (s *supervisor) stopServer(ctx context.Context) error {
	s.closeConnections()
	defer s.resetServer()
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	return s.instance.Stop(ctx)
}

func (s *supervisor) resetServer() { s.server = server{} }

// writeConfiguration keeps an incomplete copy out of the commit quorum, because it votes without its WAL.
func (s *supervisor) writeConfiguration(group *shardmap.Group, primaryAddress string) error {
	limits := s.settings.computeLimits(group)
	settings := s.settings.buildSettings(group, limits, primaryAddress, s.server.excludedName)
	if !s.files.isMarkedIncomplete() {
		s.isRewindProven = false
	} else if primaryAddress != "" {
		name := s.self.formatOwnName() + incompleteNameSuffix
		settings["primary_conninfo"] = s.instance.FormatPrimaryConnection(primaryAddress, s.self.database, name)
	}
	if !s.server.isAccepting && s.instance.IsStandby() {
		applyStartupLogSettings(settings)
		limits.RetentionBytes = 0 // applyRetention then reloads the configuration once the replica is ready.
	}
	if err := s.instance.WriteConfiguration(settings); err != nil {
		return err
	}
	s.server.retentionBytes = limits.RetentionBytes
	return nil
}

// startServer starts the instance, which must not be running. A non-empty primaryAddress attaches it to that primary.
func (s *supervisor) startServer(group *shardmap.Group, primaryAddress string) (err error) {
	if err := s.writeConfiguration(group, primaryAddress); err != nil {
		return err
	}
	if err := removeIfPresent(s.instance.GetDataPath(collectedLogListName)); err != nil { // It is that of an earlier postmaster.
		return err
	}
	s.server = server{isConfigured: true, logOffset: new(s.measureLog())}
	s.server.postmaster, err = s.instance.Start(s.settings.buildLimitArguments()...)
	return err
}

// startStandby is startServer for a standby.
func (s *supervisor) startStandby(group *shardmap.Group, primaryAddress string) error {
	err := errors.Join(s.instance.WriteDataFile(postgres.StandbySignalName, ""), removeIfPresent(s.instance.GetDataPath("promote")))
	if err != nil {
		return err
	}
	if err := s.timelines.removeTrailingPlaceholders(); err != nil {
		return err
	}
	s.spareSlot.prepareSpareSlot(group, primaryAddress)
	return s.startServer(group, primaryAddress)
}

// waitUntilAccepting returns when the postmaster accepts connections.
func (s *supervisor) waitUntilAccepting(ctx context.Context) error {
	if s.server.isAccepting {
		return nil
	}
	err := s.instance.WaitUntilReady(ctx, s.server.postmaster)
	s.server.isAccepting = err == nil
	return err
}

// waitForConsistency is waitUntilAccepting for a standby, and calls onDelay every recoveryCheckInterval.
// It fails if the replay stalls, and soon if the standby keeps logging missingWALMessage.
func (s *supervisor) waitForConsistency(ctx context.Context, missingWALMessage string, onDelay func() error) error {
	for checkTime, lastTitle, wasWaiting := time.Now(), "", false; ; {
		checkCtx, cancel := context.WithTimeout(ctx, recoveryCheckInterval)
		err := s.waitUntilAccepting(checkCtx)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		if time.Since(checkTime) > recoveryTimeout {
			title := s.readStartupTitle()
			if title == lastTitle {
				return fmt.Errorf("its replay made no progress for %s: %q", recoveryTimeout, title)
			}
			checkTime, lastTitle = time.Now(), title
		}
		if err := onDelay(); err != nil {
			return err
		}
		isWaiting := s.hasRecentlyLogged(missingWALMessage)
		if isWaiting && wasWaiting {
			return errLacksWAL
		}
		wasWaiting = isWaiting
	}
}

// readStartupTitle returns the title of the startup process, which names the WAL segment that it replays, or "".
func (s *supervisor) readStartupTitle() (title string) {
	isOfInstance := s.instance.BuildProcessFilter()
	_ = process.Visit(func(_ int, commandLine string) { // An unreadable title shows no progress.
		if isOfInstance(commandLine) && strings.Contains(commandLine, ": startup") {
			title = strings.TrimRight(commandLine, "\x00 ")
		}
	})
	return title
}

// hasRecentlyLogged reads the log, because a server that is not consistent answers no query.
func (s *supervisor) hasRecentlyLogged(message string) bool {
	runs := strings.Split(postgres.ReadLogTail(cmp.Or(s.findCollectedLog(), s.getLogPath())), startingMessage)
	return strings.Contains(runs[len(runs)-1], message)
}

// reloadConfiguration applies the settings to the running instance. A non-empty primaryAddress attaches it to that primary.
func (s *supervisor) reloadConfiguration(group *shardmap.Group, primaryAddress string) error {
	if err := s.writeConfiguration(group, primaryAddress); err != nil {
		return err
	}
	s.server.postmaster.Signal(syscall.SIGHUP)
	s.server.isConfigured = true
	return nil
}

// getConnection returns the cached connection to the instance.
func (s *supervisor) getConnection(ctx context.Context) (conn *pgx.Conn, err error) {
	if s.server.conn == nil || s.server.conn.IsClosed() {
		s.server.conn, err = s.manager.Connector.Connect(ctx, s.instance.Address, s.self.database)
	}
	return s.server.conn, err
}

func (s *supervisor) closeConnections() {
	closeConnection(&s.server.conn)
}

func closeConnection(conn **pgx.Conn) {
	if *conn != nil {
		_ = (*conn).Close(context.Background()) // It does not wait for a reply.
		*conn = nil
	}
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// applyRetention requires that the replica is ready. The next reconciliation repeats it after a failure.
func (s *supervisor) applyRetention(group *shardmap.Group) {
	if s.server.retentionBytes == s.settings.getRetentionBytes() {
		return
	}
	primaryAddress := ""
	if s.self.index != group.PrimaryIndex {
		primaryAddress = s.self.formatPrimaryAddress(group)
	}
	if err := s.reloadConfiguration(group, primaryAddress); err != nil {
		s.logger.Debug("cannot change the WAL retention", "error", err)
	}
}
