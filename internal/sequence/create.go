package sequence

import (
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// GrantCreated gives every shard an interval of the sequences that one transaction has created on all of them.
// shards has the same sequences for each shard. It returns the records for the map, and each shard's statements.
func GrantCreated(shards [][]State) (sequences []shardmap.Sequence, scripts []string, err error) {
	for _, states := range shards {
		for index, state := range states {
			if err := state.checkDefinition(); err != nil {
				return nil, nil, *err
			}
			if state.IsCalled && len(shards) > 1 {
				return nil, nil, Error{
					Reason: "sequence " + state.Name + " has filled existing rows, with the same values on every shard",
					Remedy: "add the column without a default, then set its default and update the rows",
				}
			}
			if index == len(sequences) {
				sequences = append(sequences, state.buildRecord())
			}
			sequences[index].NextValue = max(sequences[index].NextValue, state.buildRecord().NextValue)
		}
	}
	sequences, grants, err := Allocate(sequences, len(shards))
	scripts = make([]string, len(shards))
	for shardIndex := 0; err == nil && shardIndex < len(shards); shardIndex++ {
		scripts[shardIndex], err = formatGrantScript(indexStates(shards[shardIndex]), grants, shardIndex)
	}
	return sequences, scripts, err
}
