package shadow

import (
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Outcome is how a router would run one statement or transaction under one map.
type Outcome struct {
	// Shards has the shards of a statement, or those that a transaction keeps until it ends. It ignores lookups.
	Shards []string `json:"shards"`
	// UsesLookup is true if a lookup index removes from Shards those without the rows.
	UsesLookup bool `json:"uses_lookup"`
	// UsesGather is true if the router gathers rows for one shard, which finishes the statement.
	UsesGather bool `json:"uses_gather,omitempty"`
	// IsAtomicWrite is true for a write that certainly has rows for each of several shards.
	IsAtomicWrite bool `json:"is_atomic_write"`
	// SearchedShardCount is the number of shards on which the router searches for a supplied generated key, or 0.
	SearchedShardCount int `json:"searched_shard_count,omitempty"`
	// RowMoveRefusal is the router's error if the assignment of a key column takes a row to another shard, or empty.
	RowMoveRefusal string `json:"row_move_refusal,omitempty"`
	// Refusal is the router's error, or empty.
	Refusal string `json:"refusal,omitempty"`
}

// Simulator is SimulateTransaction, or its substitute in a test.
type Simulator func(planner *sqlroute.Planner, shardMap *shardmap.Map, transaction *Transaction) Outcome

// Stages has the maps that a move passes through.
type Stages struct {
	Before, After *shardmap.Map
	// During has the even ranges moved in one map and the odd ones in the other, so each range is seen with both owners.
	During [2]*shardmap.Map
}

// BuildStages returns the maps of a move from the current layout of shardMap to target.
func BuildStages(shardMap *shardmap.Map, target *shardmap.Layout) Stages {
	buildMap := func(current *shardmap.Layout, move *shardmap.Move) *shardmap.Map {
		built := *shardMap
		built.Current, built.Move = current, move
		return &built
	}
	stages := Stages{Before: buildMap(shardMap.Current, nil), After: buildMap(target.BuildResult(shardMap.Current), nil)}
	for parity := range stages.During {
		moved := shardmap.NewAlternatingRangeSet(target.CountRanges(), parity).Intersect(target.GetAssignedRanges())
		stages.During[parity] = buildMap(shardMap.Current, &shardmap.Move{Target: target, Phase: shardmap.PhaseStreaming, Moved: moved})
	}
	return stages
}

// Outcomes has the outcome in each stage of a move.
type Outcomes struct {
	Before, During, After Outcome
}

// Simulate returns the outcomes of transaction. During is the worse of the two.
func (s Stages) Simulate(simulate Simulator, planner *sqlroute.Planner, transaction *Transaction) Outcomes {
	during, other := simulate(planner, s.During[0], transaction), simulate(planner, s.During[1], transaction)
	if during.Refusal == "" && (other.Refusal != "" || len(other.Shards) > len(during.Shards)) {
		during = other
	}
	return Outcomes{Before: simulate(planner, s.Before, transaction), During: during, After: simulate(planner, s.After, transaction)}
}
