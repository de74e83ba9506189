package sequence

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// alterableQuery selects the sequences that the session can alter.
const alterableQuery = `SELECT formatted_name FROM application_relation WHERE relkind = 'S' AND pg_has_role(relowner, 'USAGE')`

// FindUnrecorded returns a record for each sequence that the map lacks and that issues the same values on every shard,
// as after the same CREATE SEQUENCE on each. Once the map has the record, a Balancer gives the shards their classes.
func (c *Cluster) FindUnrecorded(ctx context.Context) (records []shardmap.Sequence, err error) {
	shards := c.Map.ListShards()
	var names []string
	err = c.RunOnPrimaries(ctx, shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
		names, err = introspect.QueryCatalog(ctx, conn, alterableQuery, pgx.RowTo[string])
		return err
	})
	names = slices.DeleteFunc(names, func(name string) bool { // An attachment has accepted the overlap of those in SequenceShards.
		return c.Map.SequenceShards[name] != "" ||
			slices.ContainsFunc(c.Map.Sequences, func(recorded shardmap.Sequence) bool { return recorded.Name == name })
	})
	if err != nil || len(names) == 0 {
		return nil, err
	}
	var definitions []State
	err = c.RunOnPrimaries(ctx, shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
		definitions, err = readDefinitions(ctx, conn)
		return err
	})
	if err != nil {
		return nil, err
	}
	all, err := c.readAllPositions(ctx, shards)
	if err != nil {
		return nil, err
	}
	for _, definition := range definitions {
		states := listStates(all, &shardmap.Sequence{Name: definition.Name, Increment: definition.Increment})
		if !slices.Contains(names, definition.Name) || definition.checkDefinition() != nil || !haveSameValues(states) {
			continue
		}
		definition.LastValue, definition.IsCalled = states[0].LastValue, states[0].IsCalled
		record := definition.buildRecord()
		if record.NextValue = findNextValue(&record, states); countShardValues(&record, len(shards)) >= minValueCount {
			records = append(records, record)
		}
	}
	return records, nil
}

// haveSameValues reports whether several shards have a sequence with the same bounds and remainder, and no class.
func haveSameValues(states []*State) bool {
	return len(states) > 1 && !slices.ContainsFunc(states, func(state *State) bool {
		return state.Stage != StageInherited || state.findFirstValue() != states[0].findFirstValue() ||
			state.MaxValue != states[0].MaxValue || !sharesValues(state, states[0])
	})
}
