package spareslot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	checkInterval = 250 * time.Millisecond
	// Each advance reads the WAL from the slot's restart point again, so the next one follows after advanceDelayFactor times its duration.
	advanceDelayFactor = 4
	minAdvanceDelay    = 3 * time.Second
	maxAdvanceDelay    = 30 * time.Second
	// maxLogDelay is the interval at which PostgreSQL logs the running transactions by itself.
	maxLogDelay = 15 * time.Second
)

// pair has connections to the primary of a shard and to one of its servers.
type pair struct {
	primary *pgx.Conn
	server  *session
}

func openPair(ctx context.Context, primary, server *pgx.ConnConfig) (p pair, err error) {
	if p.server, err = openSession(ctx, server); err != nil {
		return p, err
	}
	if p.primary, err = pgx.ConnectConfig(ctx, primary); err != nil {
		_ = p.server.Close(ctx) // It is unused.
	}
	return p, err
}

func (p pair) close(ctx context.Context) {
	_, _ = p.primary.Close(ctx), p.server.Close(ctx) // Neither has a transaction.
}

// Keeper maintains the spare slot of one server during one term of its shard.
type Keeper struct {
	// Server can be Primary.
	Primary, Server *pgx.ConnConfig
	IsAttached      bool
	// IsManagedPrimary is true if Server is Primary, and cannot become a standby without a new term.
	IsManagedPrimary bool
	// IsRequired is the result of the function IsRequired.
	IsRequired bool
	// RequestStreamAdvance, unless nil, gets a position that the stream's slot must reach before a new spare slot is usable.
	RequestStreamAdvance func(walpos.LSN)

	pair
	nextAdvanceTime time.Time
	// isConsistent is the result of the last advanceSlot.
	isConsistent bool
	// logDelay is the time before nextLogTime. It doubles until the slot is consistent.
	nextLogTime time.Time
	logDelay    time.Duration
}

// ErrFinished means that Keeper.Server is a managed primary without a spare slot. It gets none for the rest of its term.
var ErrFinished = errors.New("the primary has no spare slot")

// Run returns at the first error. If no spare slot is required, it returns after one action.
func (k *Keeper) Run(ctx context.Context) (err error) {
	if k.pair, err = openPair(ctx, k.Primary, k.Server); err != nil {
		return err
	}
	defer k.close(ctx)
	k.isConsistent = false // The server can have restarted with a new slot.
	for {
		if err := k.runAction(ctx); err != nil || !k.IsRequired {
			return err
		}
		if err := timeutil.Sleep(ctx, checkInterval); err != nil {
			return err
		}
	}
}

func (k *Keeper) observeServers(ctx context.Context) (o observation, err error) {
	o = observation{isRequired: k.IsRequired, creator: creatorAgent}
	if k.server.canCreateOnStandby() {
		o.creator = creatorKeeper
	} else if k.IsAttached {
		o.creator = creatorFailoverManager
	}
	if o.server, err = readState(ctx, k.server.Conn); err == nil {
		o.primary, err = readState(ctx, k.primary)
	}
	return o, err
}

func (k *Keeper) runAction(ctx context.Context) error {
	o, err := k.observeServers(ctx)
	if err == nil && k.IsAttached && !o.primary.isStandby {
		err = dropAbandonedSlots(ctx, k.server.Conn)
	}
	if err != nil {
		return err
	}
	if !o.server.hasSpare && !o.server.isStandby && k.IsManagedPrimary {
		return ErrFinished
	} else if !o.server.hasSpare {
		k.nextAdvanceTime, k.isConsistent = time.Time{}, false
	}
	if o.server.spareLSN > o.primary.streamLSN && k.RequestStreamAdvance != nil {
		k.RequestStreamAdvance(o.server.spareLSN)
	}
	switch next, target := o.chooseAction(); next {
	case actionCreate:
		return k.createSlot(ctx)
	case actionAdvance:
		return k.advanceIfDue(ctx, target)
	case actionDrop:
		return DropSlots(ctx, k.server.Conn)
	default:
		return k.requestConsistentPoint(ctx, o)
	}
}

// requestConsistentPoint handles a slot that began as a file, and has reached the stream's slot without becoming consistent.
// The record that it needs is then after the stream's slot, which on an idle shard advances only on request.
func (k *Keeper) requestConsistentPoint(ctx context.Context, o observation) error {
	position := o.server.spareLSN
	isAtStream := position != 0 && position == o.primary.streamLSN && position <= o.server.endLSN
	if k.isConsistent || o.creator != creatorAgent || o.primary.isStandby || !isAtStream {
		return nil
	}
	if err := k.advanceIfDue(ctx, position); err != nil {
		return err
	}
	if !k.isConsistent && k.RequestStreamAdvance != nil {
		k.RequestStreamAdvance(o.primary.endLSN)
	}
	return nil
}

// dropAbandonedSlots drops the stream's slot of a former primary, which would retain WAL forever.
func dropAbandonedSlots(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots s
		WHERE database = current_database() AND NOT active AND slot_name ^@ $1
			AND pg_is_in_recovery() AND to_jsonb(s) ->> 'synced' IS DISTINCT FROM 'true'`, StreamPrefix)
	return err
}

// createSlot waits for the transactions that are running. The replication protocol holds no snapshot meanwhile.
func (k *Keeper) createSlot(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := k.Server.Config.Copy()
	config.RuntimeParams["replication"] = "database"
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		defer conn.Close(ctx)
		result <- conn.Exec(ctx, "CREATE_REPLICATION_SLOT "+Name+" LOGICAL pgoutput (SNAPSHOT 'nothing')").Close()
	}()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(checkInterval / 5):
		}
		if err := k.logRunningTransactions(ctx); err != nil {
			return err
		}
	}
}

func (k *Keeper) advanceIfDue(ctx context.Context, target walpos.LSN) error {
	startTime := time.Now()
	if startTime.Before(k.nextAdvanceTime) {
		return nil
	}
	isConsistent, err := k.server.advanceSlot(ctx, target)
	if err != nil {
		return err
	}
	k.isConsistent = isConsistent
	delay := min(advanceDelayFactor*time.Since(startTime), maxAdvanceDelay)
	if !isConsistent {
		k.nextAdvanceTime = time.Now().Add(delay)
		return k.logRunningTransactions(ctx)
	}
	k.nextAdvanceTime, k.logDelay = time.Now().Add(max(delay, minAdvanceDelay)), 0
	return nil
}

// logRunningTransactions makes the primary write the records at which a new decoder becomes consistent.
// The creation of a temporary slot does so on every version, and unlike pg_log_standby_snapshot it needs no grant.
func (k *Keeper) logRunningTransactions(ctx context.Context) error {
	if time.Now().Before(k.nextLogTime) {
		return nil
	}
	_, err := k.primary.Exec(ctx, `DO $$ BEGIN
		SET LOCAL lock_timeout = '200ms';
		PERFORM pg_drop_replication_slot(slot_name)
		FROM pg_create_logical_replication_slot('pgrekey_temporary_' || pg_backend_pid(), 'pgoutput', true);
	END $$`)
	k.logDelay = min(2*k.logDelay+checkInterval/2, maxLogDelay)
	k.nextLogTime = time.Now().Add(k.logDelay)
	if err != nil && !postgres.IsLockTimeout(err) {
		return fmt.Errorf("create a temporary slot on the primary: %w", err)
	}
	return nil
}
