package sequence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The classes are stored only on the shards. A round first records its number on every shard, then reads them all, and then
// changes some. A shard refuses the changes of any round but its newest. So a round has seen every change of earlier ones,
// also those of a deposed controller. Rounds are ordered by the map's epoch first, since an older map can lack shards.

// maxRoundCount exceeds the rounds that the largest layouts need.
const maxRoundCount = 200

var errRoundSuperseded = errors.New("another task is changing the sequences")

// depthChooser returns the desired depth of each shard's class, or nil if the sequence stays as it is.
type depthChooser func(sequence *shardmap.Sequence, states []*State) []int

func isInterleaved(state *State) bool { return state.Stage == StageInterleaved }

func areAllInterleaved(states []*State) bool {
	return !slices.ContainsFunc(states, func(state *State) bool { return !isInterleaved(state) })
}

// chooseMissingDepths is the depthChooser that gives every shard a class.
func chooseMissingDepths(sequence *shardmap.Sequence, states []*State) []int {
	if areAllInterleaved(states) {
		return nil
	}
	return chooseEqualDepths(sequence, len(states))
}

// IncludeNewShards gives the new shards of a move their classes of the sequences that are interleaved already.
// The others keep the application's own scheme until the first cut.
func (c *Cluster) IncludeNewShards(ctx context.Context) error {
	if err := c.AcceptPlanned(ctx, c.Map.Sequences); err != nil {
		return err
	}
	return c.assignClasses(ctx, func(sequence *shardmap.Sequence, states []*State) []int {
		if !slices.ContainsFunc(states, isInterleaved) {
			return nil
		}
		return chooseMissingDepths(sequence, states)
	})
}

// assignClasses runs rounds until one has no change. After an error the shards are still disjoint.
func (c *Cluster) assignClasses(ctx context.Context, choose depthChooser) error {
	return c.assignClassesOf(ctx, c.Map.ListShards(), choose)
}

// assignClassesOf is assignClasses for shards. Unless those are all, choose may only shrink their classes.
func (c *Cluster) assignClassesOf(ctx context.Context, shards []string, choose depthChooser) error {
	if len(c.Map.Sequences) == 0 {
		return nil
	}
	for range maxRoundCount {
		roundNumber, err := c.beginRound(ctx, shards)
		if err != nil {
			return err
		}
		all, err := c.readAllPositions(ctx, shards)
		if err = cmp.Or(err, c.RunOnPrimaries(ctx, shards, c.checkSchemaVersion)); err != nil {
			return err
		}
		changes := c.planChanges(all, choose)
		if len(changes) == 0 {
			return nil
		}
		// A lock timeout on one shard does not cancel the changes of the others.
		shardErrors := make([]error, len(shards))
		err = c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
			shardIndex := slices.Index(shards, shard)
			if err := c.applyChanges(ctx, conn, roundNumber, changes[shardIndex]); err != nil {
				shardErrors[shardIndex] = fmt.Errorf("shard %s: %w", shard, err)
			}
			return nil
		})
		if err = cmp.Or(err, cmp.Or(shardErrors...)); err != nil {
			return err
		}
	}
	return fmt.Errorf("the classes of the sequences still change after %d rounds", maxRoundCount)
}

// checkSchemaVersion fails after a migration that the map lacks, which can have given a name to another sequence on some shards.
func (c *Cluster) checkSchemaVersion(ctx context.Context, conn *pgx.Conn, _ string) error {
	var version int64
	err := conn.QueryRow(ctx, "SELECT version FROM pgrekey.schema_state").Scan(&version)
	if version > c.Map.SchemaVersion {
		return errRoundSuperseded
	}
	return err
}

// beginRound records a new round on all shards, and returns its number.
func (c *Cluster) beginRound(ctx context.Context, shards []string) (int64, error) {
	numbers := make([]int64, len(shards))
	err := c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return conn.QueryRow(ctx, "SELECT round_number FROM pgrekey.sequence_round").Scan(&numbers[slices.Index(shards, shard)])
	})
	if err != nil {
		return 0, err
	}
	roundNumber := slices.Max(numbers) + 1
	return roundNumber, c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		// The commit also replicates every change that the round will read.
		return postgres.ExecuteDurably(conn.PgConn(), func() error {
			tag, err := conn.Exec(ctx, "UPDATE pgrekey.sequence_round SET epoch = $1, round_number = $2 WHERE epoch <= $1 AND round_number < $2",
				c.Map.Epoch, roundNumber)
			if err == nil && tag.RowsAffected() == 0 {
				return errRoundSuperseded
			}
			return err
		})
	})
}

// change is an assignment for the sequence of state.
type change struct {
	assignment
	state *State
}

// planChanges returns the changes of one round, by shard index.
func (c *Cluster) planChanges(all []shardPositions, choose depthChooser) map[int][]change {
	changes := map[int][]change{}
	for _, sequence := range c.Map.Sequences {
		states := listStates(all, &sequence)
		if states == nil {
			continue
		}
		if depths := choose(&sequence, states); depths != nil {
			for shardIndex, planned := range planAssignments(&sequence, states, depths) {
				changes[shardIndex] = append(changes[shardIndex], change{planned, states[shardIndex]})
			}
		}
	}
	return changes
}

// applyChanges locks one sequence at a time. The lock on the round's row makes the next round wait for the commit.
func (c *Cluster) applyChanges(ctx context.Context, conn *pgx.Conn, roundNumber int64, changes []change) error {
	checkRound := fmt.Sprintf(`DO $$ BEGIN PERFORM FROM pgrekey.sequence_round WHERE round_number = %d FOR SHARE;
		IF NOT FOUND THEN RAISE EXCEPTION '%s'; END IF; END $$;`, roundNumber, errRoundSuperseded)
	for _, planned := range changes {
		if err := c.alterSequence(ctx, conn, planned.state.Name, checkRound+planned.formatStatement(planned.state.formatRelation())); err != nil {
			return err
		}
	}
	return nil
}
