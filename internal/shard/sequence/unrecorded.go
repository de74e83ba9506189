package sequence

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// isAlteredSQL is false for a row of DiscardOriginalValues, because the update of the map can have failed after it.
const isAlteredSQL = "(declared.stage <> 'inherited' OR original_value IS NOT NULL)"

// alterableQuery selects the sequences that the session can alter, with their declared increments.
const alterableQuery = `SELECT formatted_name, increment, ` + isAlteredSQL + `
	FROM application_relation JOIN pgrekey.declared_sequence AS declared ON seqrelid = oid
	LEFT JOIN pgrekey.altered_sequence ON relation = seqrelid WHERE pg_has_role(relowner, 'USAGE')`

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

// isRecordObsolete reports whether direct DDL has recreated the sequence of record with a lower MAXVALUE on some or all shards.
// FindUnrecorded replaces record once every shard has the new sequence. With any other MAXVALUE, record still applies.
func isRecordObsolete(record *shardmap.Sequence, states []*State) bool {
	unalteredIndex := slices.IndexFunc(states, func(state *State) bool { return !state.isAltered && !state.predatesSchema })
	if unalteredIndex < 0 || states[unalteredIndex].MaxValue >= record.MaxValue {
		return false
	}
	newMaxValue := states[unalteredIndex].MaxValue
	if !slices.ContainsFunc(states, func(state *State) bool { return state.isAltered }) {
		return haveSameValues(states)
	}
	// An interrupted assignClasses leaves no overlap with an interleaved shard.
	// If it has raised a shard's MAXVALUE, newMaxValue can be the end of another shard's interval.
	return slices.ContainsFunc(states, isInterleaved) && haveOverlap(record, states) && !slices.ContainsFunc(states, func(state *State) bool {
		return isInterleaved(state) && (state.MaxValue == newMaxValue || state.MaxValue != state.declaredMaxValue)
	})
}

// haveSameValues reports whether several shards have a sequence with the same bounds and remainder, and no class.
func haveSameValues(states []*State) bool {
	return len(states) > 1 && !slices.ContainsFunc(states, func(state *State) bool {
		return state.Stage != StageInherited || state.findFirstValue() != states[0].findFirstValue() ||
			state.MaxValue != states[0].MaxValue || !sharesValues(state, states[0])
	})
}
