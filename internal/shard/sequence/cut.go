package sequence

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// maxQuickCallCount is the longest distance that a shard advances by nextval without first trying the lock.
	maxQuickCallCount = 20_000
	// maxFallbackCallCount is the distance that it advances in one attempt while a long transaction prevents the lock.
	maxFallbackCallCount = 5_000_000
)

// Bounds has, by sequence name, a value that no issued one exceeds.
type Bounds map[string]int64

const (
	boundsQuery = `SELECT jsonb_object_agg(name, greatest(last_value::numeric - (NOT is_called)::integer, -9223372036854775808))
		FROM unnest($1::text[]) AS name JOIN pgrekey.declared_sequence ON seqrelid = to_regclass(name),
			LATERAL (SELECT * FROM pgrekey.read_sequence(to_regclass(name)) WHERE stage <> 'unassigned' OFFSET 0) AS position`
	// advanceQuery returns the sequences that are too far behind. The message makes the commit wait until the standbys have every position.
	advanceQuery = `SELECT ARRAY(SELECT key FROM jsonb_each_text($1)
		WHERE NOT pgrekey.consume_sequence(to_regclass(key), value::bigint, $2, $3)),
		pg_logical_emit_message(true, 'pgrekey_sequence', '')::text`
)

// ReadBounds returns the Bounds of the values that shards have issued. After an error it has those of the shards that answered.
func (c *Cluster) ReadBounds(ctx context.Context, shards []string) (Bounds, error) {
	if len(c.Map.Sequences) == 0 {
		return nil, nil
	}
	var names []string
	for _, sequence := range c.Map.Sequences {
		names = append(names, sequence.Name)
	}
	var mutex sync.Mutex
	bounds := Bounds{}
	return bounds, c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		var shardBounds Bounds
		if err := conn.QueryRow(ctx, boundsQuery, names).Scan(&shardBounds); err != nil {
			return fmt.Errorf("read the sequence positions: %w", err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, bound := range shardBounds {
			if highest, isKnown := bounds[name]; !isKnown || bound > highest {
				bounds[name] = bound
			}
		}
		return nil
	})
}

// RecordIn raises the NextValue of sequences above b, which keeps the values of shards that leave the map from being issued again.
func (b Bounds) RecordIn(sequences []shardmap.Sequence) {
	for index, sequence := range sequences {
		if bound, isKnown := b[sequence.Name]; isKnown {
			sequences[index].NextValue = max(sequence.NextValue, addSaturating(bound, 1))
		}
	}
}

// PrepareCut does the part of AdvanceFollowers that can precede the freeze: it gives every shard its
// classes, and advances followers past the present values of owners. It returns those values.
func (c *Cluster) PrepareCut(ctx context.Context, owners, followers []string) (Bounds, error) {
	if len(c.Map.Sequences) == 0 {
		return nil, nil
	}
	all, err := c.readAllPositions(ctx, followers)
	if err != nil {
		return nil, err
	}
	// A round needs every shard, and a cut only its participants.
	if slices.ContainsFunc(c.Map.Sequences, func(sequence shardmap.Sequence) bool { return !areAllInterleaved(listStates(all, &sequence)) }) {
		if err := c.assignClasses(ctx, chooseMissingDepths); err != nil {
			return nil, err
		}
	}
	if c.Map.Move.EverMoved.CountRanges() == 0 { // Before the move, the current layout can have needed no check of supplied values.
		if err := c.SkipStoredValues(ctx, owners); err != nil {
			return nil, err
		}
	}
	return c.AdvanceFollowers(ctx, owners, followers, nil)
}

// AdvanceFollowers makes every later value of followers exceed those that owners have issued, also after
// a failover, and returns the Bounds of owners. passed is an earlier result for the same followers.
func (c *Cluster) AdvanceFollowers(ctx context.Context, owners, followers []string, passed Bounds) (Bounds, error) {
	bounds, err := c.ReadBounds(ctx, owners)
	raised := maps.Clone(bounds)
	for name, bound := range passed {
		if raised[name] <= bound {
			delete(raised, name)
		}
	}
	if err != nil || len(raised) == 0 {
		return bounds, err
	}
	return bounds, c.RunOnPrimaries(ctx, followers, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return c.advanceShard(ctx, conn, raised)
	})
}

// advanceShard makes every later value of the shard of conn exceed bounds.
func (c *Cluster) advanceShard(ctx context.Context, conn *pgx.Conn, bounds Bounds) error {
	distantNames, err := consumeValues(ctx, conn, bounds, maxQuickCallCount, false)
	for _, name := range distantNames {
		if err == nil {
			err = c.restartAbove(ctx, conn, name, bounds[name])
		}
	}
	return err
}

// consumeValues runs pgrekey.consume_sequence for bounds, and returns the names of the sequences that are still behind.
func consumeValues(ctx context.Context, conn *pgx.Conn, bounds Bounds, maxCallCount int, isPartial bool) (names []string, err error) {
	err = postgres.ExecuteDurably(conn.PgConn(), func() error {
		return conn.QueryRow(ctx, advanceQuery, bounds, maxCallCount, isPartial).Scan(&names, nil)
	})
	if err != nil {
		return nil, fmt.Errorf("advance the sequences: %w", err)
	}
	return names, nil
}

func (c *Cluster) restartAbove(ctx context.Context, conn *pgx.Conn, name string, bound int64) error {
	brief := Cluster{MaxLockTimeout: minLockTimeout * lockTimeoutFactor}
	script := fmt.Sprintf("SELECT pgrekey.restart_sequence(%s, '%d')", sqltext.QuoteLiteral(name), bound)
	if err := brief.alterSequence(ctx, conn, name, script); !postgres.IsLockTimeout(err) {
		return err
	}
	if distantNames, err := consumeValues(ctx, conn, Bounds{name: bound}, maxFallbackCallCount, true); len(distantNames) == 0 {
		return err
	}
	return c.alterSequence(ctx, conn, name, script)
}
