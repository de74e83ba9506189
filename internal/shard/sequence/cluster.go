package sequence

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// SchemaSQL creates the package's objects in the schema pgrekey. It is idempotent.
//
//go:embed schema.sql
var SchemaSQL string

// Writers queue behind a waiting ALTER SEQUENCE. So it waits briefly at first, and longer only if their transactions overlap.
const (
	minLockTimeout    = 5 * time.Millisecond
	lockTimeoutFactor = 5
	// BackgroundLockTimeout is the Cluster.MaxLockTimeout of a change that can be omitted.
	BackgroundLockTimeout = 125 * time.Millisecond
	// RequiredLockTimeout is that of a change for which a command waits.
	RequiredLockTimeout = 625 * time.Millisecond
)

// ShardFunc does something on the administrator's connection to the primary of shard.
type ShardFunc = func(ctx context.Context, conn *pgx.Conn, shard string) error

// Cluster reads and changes the sequences of Map on its shards.
type Cluster struct {
	Map *shardmap.Map
	// RunOnPrimaries calls run for shards in parallel.
	RunOnPrimaries func(ctx context.Context, shards []string, run ShardFunc) error
	// MaxLockTimeout is the longest wait for the transactions that use a sequence.
	MaxLockTimeout time.Duration
	// Recorder may be nil.
	Recorder *WatermarkRecorder
}

// positionsQuery is the part of ReadStates that needs no table of the application.
const positionsQuery = `
SELECT seqrelid, formatted_name, declared.stage, NOT pgrekey.is_sequence_aligned(seqrelid),
    seqmin, seqmax, seqstart, seqincrement, increment, seqcycle, last_value, is_called, least(original_value, 9223372036854775807)::bigint,
    original_value IS NOT NULL, ` + isAlteredSQL + `, coalesce(declared_start, seqstart), max_value,
    seqrelid IN (SELECT sequence_oid::oid FROM pgrekey.accepted_sequence)
FROM pg_sequence JOIN pgrekey.declared_sequence AS declared USING (seqrelid)
JOIN (SELECT oid, formatted_name FROM application_relation WHERE relkind = 'S' OFFSET 0) AS named ON named.oid = seqrelid
LEFT JOIN pgrekey.altered_sequence ON relation = seqrelid
CROSS JOIN pgrekey.read_sequence(named.oid)`

// shardPositions has the sequences of one shard, by name.
type shardPositions map[string]*State

func readPositions(ctx context.Context, conn *pgx.Conn) (shardPositions, error) {
	positions := shardPositions{}
	// The query locks one sequence after another. Its timeout ends a deadlock with a migration before the server does.
	options := pgx.TxOptions{BeginQuery: fmt.Sprintf("BEGIN; SET LOCAL lock_timeout = %d", BackgroundLockTimeout.Milliseconds())}
	err := pgx.BeginTxFunc(ctx, conn, options, func(pgx.Tx) error {
		_, err := introspect.QueryCatalog(ctx, conn, positionsQuery, func(row pgx.CollectableRow) (*State, error) {
			s := &State{}
			err := row.Scan(&s.oid, &s.Name, &s.Stage, &s.hasLeftClass, &s.MinValue, &s.MaxValue, &s.StartValue, &s.Stride, &s.Increment,
				&s.IsCyclic, &s.LastValue, &s.IsCalled, &s.originalValue, &s.hasOriginalValue, &s.isAltered, &s.declaredStartValue, &s.declaredMaxValue,
				&s.isAccepted)
			if s.hasLeftClass {
				s.Stage = StageInherited
			}
			positions[s.Name] = s
			return s, err
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the sequence positions: %w", err)
	}
	return positions, nil
}

// readAllPositions returns the positions of each of shards.
func (c *Cluster) readAllPositions(ctx context.Context, shards []string) ([]shardPositions, error) {
	all := make([]shardPositions, len(shards))
	return all, c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		positions, err := readPositions(ctx, conn)
		all[slices.Index(shards, shard)] = positions
		c.Recorder.observePositions(shard, positions)
		return err
	})
}

// listStates returns the state of sequence on each shard, or nil if DDL that bypassed the routers has dropped or redefined it on one.
func listStates(all []shardPositions, sequence *shardmap.Sequence) []*State {
	states := make([]*State, len(all))
	for shardIndex, positions := range all {
		state := positions[sequence.Name]
		if state == nil || state.Increment != sequence.Increment || state.IsCyclic {
			return nil
		}
		states[shardIndex] = state
	}
	return states
}

// alterSequence runs script, which locks the sequence called name, in one transaction that the standbys have afterwards.
func (c *Cluster) alterSequence(ctx context.Context, conn *pgx.Conn, name, script string) error {
	for lockTimeout := minLockTimeout; ; lockTimeout *= lockTimeoutFactor {
		// One message, so that a paused caller cannot keep the lock.
		err := postgres.ExecuteDurably(conn.PgConn(), func() error {
			return conn.PgConn().Exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = %d; %s", lockTimeout.Milliseconds(), script)).Close()
		})
		switch {
		case err == nil:
			return nil
		case !postgres.IsLockTimeout(err):
			return fmt.Errorf("alter sequence %s: %w", name, err)
		case lockTimeout >= c.MaxLockTimeout:
			return fmt.Errorf("a long transaction uses sequence %s: %w", name, err)
		}
		if err := timeutil.Sleep(ctx, 2*lockTimeout); err != nil {
			return err
		}
	}
}

// formatRelation returns the regclass expression of state, which a concurrent rename does not redirect.
func (s *State) formatRelation() string { return fmt.Sprintf("%d::oid", s.oid) }
