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
// disjointNames has the new sequences that need no classes, for AcceptSequences.
// A record with any of these names is that of a dropped sequence, and must be removed.
func (c *Cluster) FindUnrecorded(ctx context.Context) (records []shardmap.Sequence, disjointNames []string, err error) {
	shards := c.Map.ListShards()
	var alterable []alterableSequence
	err = c.RunOnPrimaries(ctx, shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
		alterable, err = introspect.QueryCatalog(ctx, conn, alterableQuery, pgx.RowToStructByPos[alterableSequence])
		return err
	})
	alterable = slices.DeleteFunc(alterable, func(sequence alterableSequence) bool {
		return slices.ContainsFunc(c.Map.Sequences, func(recorded shardmap.Sequence) bool {
			return sequence.IsAltered && recorded.Name == sequence.Name && recorded.Increment == sequence.Increment
		})
	})
	if err != nil || len(alterable) == 0 {
		return nil, nil, err
	}
	all, err := c.readAllPositions(ctx, shards)
	if err != nil {
		return nil, nil, err
	}
	overlapping := map[string][]*State{}
	for _, sequence := range alterable {
		switch states := listStates(all, &shardmap.Sequence{Name: sequence.Name, Increment: sequence.Increment}); {
		case c.Map.SequenceShards[sequence.Name] != "" && !areAllDirectlyCreated(states): // An attachment has accepted the overlap.
		case needsFirstClasses(states):
			overlapping[sequence.Name] = states
		case areAllDirectlyCreated(states):
			disjointNames = append(disjointNames, sequence.Name)
		}
	}
	if len(overlapping) > 0 {
		err = c.RunOnPrimaries(ctx, shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
			records, err = buildRecords(ctx, conn, overlapping)
			return err
		})
	}
	return records, disjointNames, err
}

// buildRecords omits the sequences of statesByName that the shards cannot share.
func buildRecords(ctx context.Context, conn *pgx.Conn, statesByName map[string][]*State) (records []shardmap.Sequence, err error) {
	definitions, err := readDefinitions(ctx, conn)
	for _, definition := range definitions {
		states := statesByName[definition.Name]
		if states == nil || definition.checkDefinition() != nil {
			continue
		}
		definition.LastValue, definition.IsCalled = states[0].LastValue, states[0].IsCalled
		for _, state := range states {
			definition.MaxValue = min(definition.MaxValue, state.MaxValue)
		}
		record := definition.buildRecord()
		if record.NextValue = findNextValue(&record, states); countShardValues(&record, len(states)) >= minValueCount {
			records = append(records, record)
		}
	}
	return records, err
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

// isDirectlyCreated reports whether DDL without a router has created the sequence, so that a record of its name can be a dropped one's.
func isDirectlyCreated(state *State) bool { return !state.isAltered && !state.isAccepted }

func areAllDirectlyCreated(states []*State) bool {
	return states != nil && !slices.ContainsFunc(states, func(state *State) bool { return !isDirectlyCreated(state) })
}

// needsFirstClasses reports whether the shards would issue the same values of a sequence that has no classes.
func needsFirstClasses(states []*State) bool {
	if !areAllDirectlyCreated(states) {
		return haveSameValues(states)
	}
	for index, state := range states {
		if slices.ContainsFunc(states[:index], func(other *State) bool {
			return sharesValues(state, other) && state.findFirstValue() <= other.MaxValue && other.findFirstValue() <= state.MaxValue
		}) {
			return true
		}
	}
	return false
}

// AcceptSequences lets routers use the sequences called names under the application's own scheme.
func (c *Cluster) AcceptSequences(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return c.RunOnPrimaries(ctx, c.Map.Current.Shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		_, err := conn.Exec(ctx, `INSERT INTO pgrekey.accepted_sequence
			SELECT to_regclass(name) FROM unnest($1::text[]) AS name WHERE to_regclass(name) IS NOT NULL ON CONFLICT DO NOTHING`, names)
		return err
	})
}

// haveSameValues reports whether several shards have a sequence with the same bounds and remainder, and no class.
func haveSameValues(states []*State) bool {
	return len(states) > 1 && !slices.ContainsFunc(states, func(state *State) bool {
		return state.Stage != StageInherited || state.findFirstValue() != states[0].findFirstValue() ||
			state.MaxValue != states[0].MaxValue || !sharesValues(state, states[0])
	})
}

// AcceptPlanned is AcceptSequences for the sequences that a plan has checked.
func (c *Cluster) AcceptPlanned(ctx context.Context, sequences []shardmap.Sequence) error {
	names := make([]string, len(sequences))
	for index, sequence := range sequences {
		names[index] = sequence.Name
	}
	return c.AcceptSequences(ctx, names)
}
