package sequence

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// alterableQuery selects the sequences that the session can alter, with their declared increments.
const alterableQuery = `SELECT formatted_name, increment, oid IN (SELECT relation FROM pgrekey.altered_sequence)
	FROM application_relation JOIN pgrekey.declared_sequence ON seqrelid = oid WHERE pg_has_role(relowner, 'USAGE')`

type alterableSequence struct {
	Name      string
	Increment int64
	// IsAltered is false for a sequence that direct DDL has recreated, and for one with the application's own scheme.
	IsAltered bool
}

// FindUnrecorded returns a record for each sequence that the map lacks and that issues the same values on every shard,
// as after the same CREATE SEQUENCE on each. Once the map has the record, a Balancer gives the shards their classes.
// A record with the same name is that of a dropped sequence, and must be replaced.
func (c *Cluster) FindUnrecorded(ctx context.Context) (records []shardmap.Sequence, err error) {
	shards := c.Map.ListShards()
	var alterable []alterableSequence
	err = c.RunOnPrimaries(ctx, shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
		alterable, err = introspect.QueryCatalog(ctx, conn, alterableQuery, pgx.RowToStructByPos[alterableSequence])
		return err
	})
	var names []string
	for _, sequence := range alterable { // An attachment has accepted the overlap of those in SequenceShards.
		if c.Map.SequenceShards[sequence.Name] == "" && !slices.ContainsFunc(c.Map.Sequences, func(recorded shardmap.Sequence) bool {
			return sequence.IsAltered && recorded.Name == sequence.Name && recorded.Increment == sequence.Increment
		}) {
			names = append(names, sequence.Name)
		}
	}
	if err != nil || len(names) == 0 {
		return nil, err
	}
	all, err := c.readAllPositions(ctx, shards)
	if err != nil || !slices.ContainsFunc(names, func(name string) bool {
		return all[0][name] != nil && haveSameValues(listStates(all, &shardmap.Sequence{Name: name, Increment: all[0][name].Increment}))
	}) {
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

// DiscardOriginalValues makes RestoreSequences skip the sequences of records, which FindUnrecorded has returned.
// Their original values overlap, so a shard that returned to them would issue values again.
func (c *Cluster) DiscardOriginalValues(ctx context.Context, records []shardmap.Sequence) error {
	return c.RunOnPrimaries(ctx, c.Map.ListShards(), func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return postgres.ExecuteDurably(conn.PgConn(), func() error {
			_, err := conn.Exec(ctx, `INSERT INTO pgrekey.altered_sequence SELECT seqrelid, $2, seqincrement, seqmax, seqstart, seqincrement, seqmax
				FROM jsonb_to_recordset($1) AS record (name text) JOIN pg_sequence ON seqrelid = to_regclass(name)
				ON CONFLICT (relation) DO UPDATE SET original_value = NULL`, records, StageInherited)
			return err
		})
	})
}

// haveSameValues reports whether several shards have a sequence with the same bounds and remainder, and no class.
func haveSameValues(states []*State) bool {
	return len(states) > 1 && !slices.ContainsFunc(states, func(state *State) bool {
		return state.Stage != StageInherited || state.findFirstValue() != states[0].findFirstValue() ||
			state.MaxValue != states[0].MaxValue || !sharesValues(state, states[0])
	})
}
