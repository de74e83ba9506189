package sequence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// Stage says what keeps the values of a sequence on one shard apart from those of the others.
type Stage string

// The stages.
const (
	// StageInherited relies on an interval or a remainder that the application or release 0.1.0 chose.
	StageInherited Stage = "inherited"
	// StageUnassigned is that of a new shard that owns no range yet, and so stores no value of its own.
	StageUnassigned Stage = "unassigned"
	// StageInterleaved has a class.
	StageInterleaved Stage = "interleaved"
	// stageLimited and stageRestored follow the two steps of Cluster.Restore.
	stageLimited  Stage = "limited"
	stageRestored Stage = "restored"
)

// State is the definition and the position of one sequence on one shard.
type State struct {
	// Name is quoted and schema-qualified.
	Name               string
	MinValue, MaxValue int64
	StartValue         int64
	// TypeMaxValue is as in shardmap.Sequence.
	TypeMaxValue int64
	// Increment is the declared one, and Stride the distance between the values of this shard.
	Increment, Stride int64
	IsCyclic          bool
	Stage             Stage
	// LastValue was issued if IsCalled is true, and is otherwise the next value.
	LastValue int64
	IsCalled  bool
	// MaxStoredValue is the maximum of the indexed columns that the sequence is the default of, or nil.
	MaxStoredValue *int64
	// maximumSQL is the expression for the maximum of the values in those columns up to pgrekey_limit.
	maximumSQL string

	// Only readPositions sets the remaining fields. It omits TypeMaxValue and MaxStoredValue.
	oid uint32
	// hasLeftClass is true after a setval or a RESTART that bypassed the routers. Stage is then StageInherited.
	hasLeftClass bool
	// originalValue is the next value under the shard's own scheme, if pgrekey has altered that.
	originalValue    int64
	hasOriginalValue bool
	// isAltered is as in alterableSequence.
	isAltered bool
	// isAccepted is true if pgrekey.accepted_sequence has the OID.
	isAccepted bool
	// declaredStartValue and declaredMaxValue are StartValue and MaxValue without pgrekey's changes.
	declaredStartValue, declaredMaxValue int64
}

// definitionsQuery returns each sequence, with a subquery for the maximum of each
// column that it fills. Only columns that lead an index are read, which bounds the time.
// The CASE keeps a server without statistics from scanning all defaults, by the index on classid, for each sequence.
const definitionsQuery = `
WITH integer_type (type_oid, max_value) AS (
    VALUES ('int2'::regtype, 32767), ('int4'::regtype, 2147483647), ('int8'::regtype, 9223372036854775807)
)
SELECT formatted_name, seqmin, seqmax, seqstart, seqincrement, seqcycle, least(max_value, column_max_value), coalesce(subqueries, '')
FROM pg_sequence
JOIN application_relation ON application_relation.oid = seqrelid
JOIN integer_type ON type_oid = seqtypid
CROSS JOIN LATERAL (
    SELECT min(max_value) AS column_max_value,
        string_agg(format(', (SELECT max(%I) FROM %s WHERE %1$I <= pgrekey_limit)', attname, attrelid::regclass), '') FILTER (WHERE EXISTS (
            SELECT FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
            WHERE indrelid = attrelid AND indkey[0] = attnum AND indpred IS NULL AND indisvalid AND amname = 'btree')) AS subqueries
    FROM (SELECT refobjid, refobjsubid FROM pg_depend
          WHERE classid = 'pg_class'::regclass AND objid = seqrelid AND refclassid = 'pg_class'::regclass
          UNION
          SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef ON pg_attrdef.oid = CASE classid WHEN 'pg_attrdef'::regclass THEN objid END
          WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid) AS filled (table_oid, column_number)
    JOIN pg_attribute ON (attrelid, attnum) = (table_oid, column_number)
    JOIN pg_type ON pg_type.oid = atttypid
    JOIN integer_type ON type_oid IN (atttypid, typbasetype)) AS filled_columns
ORDER BY nspname, relname`

func readDefinitions(ctx context.Context, conn *pgx.Conn) ([]State, error) {
	states, err := introspect.QueryCatalog(ctx, conn, definitionsQuery, func(row pgx.CollectableRow) (state State, err error) {
		err = row.Scan(&state.Name, &state.MinValue, &state.MaxValue, &state.StartValue, &state.Increment, &state.IsCyclic,
			&state.TypeMaxValue, &state.maximumSQL)
		state.maximumSQL = "greatest(NULL::bigint" + state.maximumSQL + ")"
		return state, err
	})
	if err != nil {
		return nil, fmt.Errorf("read the sequence definitions: %w", err)
	}
	return states, nil
}

// ReadStates returns the application's sequences on one shard, sorted by schema and name. If names has any, it returns only those.
func ReadStates(ctx context.Context, conn *pgx.Conn, names ...string) ([]State, error) {
	isOmitted := func(state State) bool { return len(names) > 0 && !slices.Contains(names, state.Name) }
	states, err := readDefinitions(ctx, conn)
	if err != nil {
		return nil, err
	}
	states = slices.DeleteFunc(states, isOmitted)
	batch := &pgx.Batch{}
	for index := range states {
		state := &states[index]
		query := batch.Queue(fmt.Sprintf("SELECT last_value, is_called, %s FROM %s, CAST(%d AS bigint) AS pgrekey_limit",
			state.maximumSQL, state.Name, int64(math.MaxInt64)))
		state.Stride, state.Stage = state.Increment, StageInherited
		query.QueryRow(func(row pgx.Row) error { return row.Scan(&state.LastValue, &state.IsCalled, &state.MaxStoredValue) })
	}
	if err := conn.SendBatch(ctx, batch).Close(); err != nil {
		return nil, fmt.Errorf("read the sequence positions: %w", err)
	}
	return states, readDeclarations(ctx, conn, states)
}

// readDeclarations sets the Stage and the Increment of states, if the shard has the schema pgrekey.
func readDeclarations(ctx context.Context, conn *pgx.Conn, states []State) error {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.declared_sequence') IS NOT NULL").Scan(&exists); err != nil || !exists {
		return err
	}
	const query = "SELECT formatted_name, stage, increment FROM pgrekey.declared_sequence JOIN application_relation ON oid = seqrelid"
	_, err := introspect.QueryCatalog(ctx, conn, query, func(row pgx.CollectableRow) (declared State, err error) {
		err = row.Scan(&declared.Name, &declared.Stage, &declared.Increment)
		if index := slices.IndexFunc(states, func(state State) bool { return state.Name == declared.Name }); index >= 0 {
			states[index].Stage, states[index].Increment = declared.Stage, declared.Increment
		}
		return declared, err
	})
	return err
}

// Read returns the sequences of a database to which the schema was just applied.
// NextValue is above every value that the schema issued or stored.
func Read(ctx context.Context, conn *pgx.Conn) ([]shardmap.Sequence, error) {
	states, err := ReadStates(ctx, conn)
	if err != nil {
		return nil, err
	}
	var sequences []shardmap.Sequence
	for _, state := range states {
		if definitionError := state.checkDefinition(); definitionError != nil {
			err = errors.Join(err, *definitionError)
			continue
		}
		sequences = append(sequences, state.buildRecord())
	}
	if err != nil {
		return nil, err
	}
	return sequences, nil
}

// buildRecord returns the record of a sequence that only this shard has used.
func (s *State) buildRecord() shardmap.Sequence {
	sequence := shardmap.Sequence{
		Name: s.Name, NextValue: s.LastValue, Increment: s.Increment, Remainders: []int64{computeRemainder(s.LastValue, s.Increment)},
		MaxValue: min(s.MaxValue, s.TypeMaxValue), TypeMaxValue: s.TypeMaxValue,
	}
	if s.IsCalled {
		sequence = skipValues(sequence, s.LastValue)
	}
	if s.MaxStoredValue != nil && !isSentinel(&sequence, *s.MaxStoredValue) {
		sequence = skipValues(sequence, *s.MaxStoredValue)
	}
	return sequence
}

// findFirstValue returns the lowest value that the shard has issued or will issue.
func (s *State) findFirstValue() int64 { return max(s.MinValue, min(s.StartValue, s.LastValue)) }

func compareFirstValues(left, right *State) int {
	return cmp.Compare(left.findFirstValue(), right.findFirstValue())
}

// findUnusedValue returns the lowest value above those that the shard has issued. A client may use Increment values for each of them.
func (s *State) findUnusedValue() int64 {
	// An exhausted shard is at the final value of its present class, and can have issued higher ones of an earlier class.
	if s.IsCalled && s.Stage == StageInterleaved && s.LastValue > s.MaxValue-s.Stride {
		return max(addSaturating(s.MaxValue, 1), addSaturating(s.LastValue, s.Increment))
	}
	if s.IsCalled {
		return addSaturating(s.LastValue, s.Increment)
	}
	return s.LastValue
}

// isSentinel reports whether storedValue is in the last sixteenth of the remaining values, so that starting above it would waste them.
func isSentinel(sequence *shardmap.Sequence, storedValue int64) bool {
	return storedValue >= sequence.NextValue && storedValue >= sequence.MaxValue-(sequence.MaxValue/16-sequence.NextValue/16)
}

// checkDefinition returns why the shards cannot share the sequence, or nil.
func (s *State) checkDefinition() *Error {
	switch {
	case s.IsCyclic:
		return &Error{
			Reason: "sequence " + s.Name + " has the CYCLE option, so it can issue a value twice",
			Remedy: "declare it NO CYCLE",
		}
	case s.Increment < 0:
		return &Error{
			Reason: fmt.Sprintf("sequence %s has increment %d, and descending sequences are not supported", s.Name, s.Increment),
			Remedy: "use an ascending sequence and negate its values",
		}
	}
	return nil
}

// skipValues returns sequence with NextValue above lastUsedValue, advanced by a
// multiple of the increment. On overflow NextValue is math.MaxInt64.
func skipValues(sequence shardmap.Sequence, lastUsedValue int64) shardmap.Sequence {
	switch {
	case lastUsedValue < sequence.NextValue:
	case lastUsedValue > math.MaxInt64-sequence.Increment:
		sequence.NextValue = math.MaxInt64
	default:
		remainder := uint64(lastUsedValue-sequence.NextValue) % uint64(sequence.Increment) //nolint:gosec // The difference is below 2^64.
		sequence.NextValue = lastUsedValue - int64(remainder) + sequence.Increment         //nolint:gosec // Less than Increment.
	}
	return sequence
}
