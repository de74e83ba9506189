package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/fileutil"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// The markers are empty files beside the data directory.
const (
	// unpublishedMarker means that the data is a copy of the template that no client has used.
	unpublishedMarker = "unpublished"
	// unsyncedMarker means that the data is a base backup that may not be on disk yet, so it is incomplete.
	unsyncedMarker = "unsynced"
	// rewindingMarker means that the data has not been consistent since a rewind began, so it is incomplete. It is shardmap.Vote.IsRewinding.
	rewindingMarker = "rewinding"
	// promotedMarker means that the data may have the replication slots of a primary.
	promotedMarker = "promoted"
)

// incompleteNameSuffix makes an application_name that is not in synchronous_standby_names.
const incompleteNameSuffix = "_incomplete"

const (
	// recoveryTimeout ends the wait for a standby that needs WAL that it does not have.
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

func (r *replica) hasMarker(name string) bool {
	return fileutil.IsPresent(filepath.Join(r.instance.Directory, name))
}

func (r *replica) setMarker(name string, isPresent bool) error {
	path := filepath.Join(r.instance.Directory, name)
	switch {
	case isPresent == r.hasMarker(name):
		return nil
	case isPresent:
		return fileutil.WriteDurably(path, nil)
	default:
		return errors.Join(os.Remove(path), fileutil.Sync(r.instance.Directory))
	}
}

func (r *replica) isMarkedIncomplete() bool {
	return r.hasMarker(unsyncedMarker) || r.hasMarker(rewindingMarker)
}

func (r *replica) hasCompleteData() bool {
	return r.instance.HasData() && !r.isMarkedIncomplete()
}

func (r *replica) hasUsableData() bool {
	return r.hasCompleteData() && r.failureCount < maxFailureCount
}

// discardFailedServer kills what is left of a postmaster that has exited, or whose data directory was replaced.
// It also ends a shutdown that another process requested, during which the routers' statements fail.
func (r *replica) discardFailedServer() error {
	postmaster := r.server.postmaster
	if postmaster == nil || !postmaster.HasExited() && (!r.server.isAccepting || r.instance.IsLockedBy(postmaster) && !r.instance.IsStopping()) {
		return nil
	}
	r.logger.Warn("PostgreSQL has exited, is shutting down or has lost its data directory", "pid", postmaster.PID)
	return r.killServer()
}

// killServer returns when no process of the instance is left.
func (r *replica) killServer() error {
	r.closeConnections()
	defer r.resetServer()
	return r.instance.Kill()
}

// stopServer shuts the instance down cleanly, if it can.
func (r *replica) stopServer(ctx context.Context) error {
	r.closeConnections()
	defer r.resetServer()
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	return r.instance.Stop(ctx)
}

func (r *replica) resetServer() { r.server = server{} }

// writeConfiguration keeps an incomplete copy out of the commit quorum, because it votes without its WAL.
func (r *replica) writeConfiguration(group *shardmap.Group, primaryAddress string) error {
	settings := r.buildSettings(group, primaryAddress)
	if primaryAddress != "" && r.isMarkedIncomplete() {
		settings["primary_conninfo"] = r.instance.FormatPrimaryConnection(primaryAddress, r.database, r.formatOwnName()+incompleteNameSuffix)
	}
	return r.instance.WriteConfiguration(settings)
}

// startServer starts the instance, which must not be running. A non-empty primaryAddress attaches it to that primary.
func (r *replica) startServer(group *shardmap.Group, primaryAddress string) (err error) {
	if err := r.writeConfiguration(group, primaryAddress); err != nil {
		return err
	}
	r.server = server{isConfigured: true}
	r.server.postmaster, err = r.instance.Start()
	return err
}

// startStandby is startServer for a standby.
func (r *replica) startStandby(group *shardmap.Group, primaryAddress string) error {
	if err := errors.Join(r.instance.WriteDataFile(postgres.StandbySignalName, ""), removeIfPresent(r.instance.GetDataPath("promote"))); err != nil {
		return err
	}
	if err := r.removeTrailingPlaceholders(); err != nil {
		return err
	}
	return r.startServer(group, primaryAddress)
}

// waitUntilAccepting returns when the postmaster accepts connections.
func (r *replica) waitUntilAccepting(ctx context.Context) error {
	if r.server.isAccepting {
		return nil
	}
	err := r.instance.WaitUntilReady(ctx, r.server.postmaster)
	r.server.isAccepting = err == nil
	return err
}

// ensureStandby leaves a standby that accepts connections. One that it has to start is detached.
// The instance never starts as a primary, because its disk may be old and its last commits unreplicated.
func (r *replica) ensureStandby(ctx context.Context, group *shardmap.Group) error {
	if r.server.postmaster == nil || !r.instance.IsStandby() {
		if err := r.killServer(); err != nil {
			return err
		}
		if err := r.startStandby(group, ""); err != nil {
			return err
		}
	}
	err := r.waitForConsistency(ctx, walEndedMessage)
	if err != nil && ctx.Err() == nil {
		r.failureCount++
		return errors.Join(fmt.Errorf("start the standby: %w", err), r.killServer())
	}
	return err
}

// waitForConsistency is waitUntilAccepting for a standby. It fails soon if the standby keeps logging missingWALMessage.
func (r *replica) waitForConsistency(ctx context.Context, missingWALMessage string) error {
	for deadline, wasWaiting := time.Now().Add(recoveryTimeout), false; ; {
		checkCtx, cancel := context.WithTimeout(ctx, recoveryCheckInterval)
		err := r.waitUntilAccepting(checkCtx)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		isWaiting := r.hasRecentlyLogged(missingWALMessage)
		if isWaiting && wasWaiting {
			return errors.New("it lacks the WAL to reach a consistent state")
		}
		wasWaiting = isWaiting
	}
}

// hasRecentlyLogged reads the log, because a server that is not consistent answers no query.
func (r *replica) hasRecentlyLogged(message string) bool {
	runs := strings.Split(postgres.ReadLogTail(filepath.Join(r.instance.Directory, postgres.LogFileName)), "starting PostgreSQL")
	return strings.Contains(runs[len(runs)-1], message)
}

// reloadConfiguration applies the settings to the running instance. A non-empty primaryAddress attaches it to that primary.
func (r *replica) reloadConfiguration(group *shardmap.Group, primaryAddress string) error {
	if err := r.writeConfiguration(group, primaryAddress); err != nil {
		return err
	}
	r.server.postmaster.Signal(syscall.SIGHUP)
	r.server.isConfigured = true
	return nil
}

// getConnection returns the cached connection to the instance.
func (r *replica) getConnection(ctx context.Context) (conn *pgx.Conn, err error) {
	if r.server.conn == nil || r.server.conn.IsClosed() {
		r.server.conn, err = r.manager.Connector.Connect(ctx, r.instance.Address, r.database)
	}
	return r.server.conn, err
}

func (r *replica) closeConnections() {
	closeConnection(&r.server.conn)
	closeConnection(&r.server.primaryConn)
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
