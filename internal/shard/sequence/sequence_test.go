package sequence_test

import (
	"math"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

func executeSQL(t *testing.T, conn *pgx.Conn, script string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), "SET search_path = public;"+script)
	require.NoError(t, err)
}

func TestRead(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	executeSQL(t, conn, `
		CREATE SEQUENCE "a b" START 5 INCREMENT 10 MAXVALUE 100000; SELECT nextval('"a b"');
		CREATE TABLE explicit (id bigserial PRIMARY KEY); INSERT INTO explicit VALUES (41);
		CREATE TABLE identities (id smallint GENERATED ALWAYS AS IDENTITY (START 7));
		CREATE SEQUENCE wide; CREATE TABLE narrow (id integer DEFAULT nextval('wide'));
		CREATE SCHEMA pgrekey; CREATE SEQUENCE pgrekey.own CYCLE`)
	sequences, err := sequence.Read(t.Context(), conn)
	require.NoError(t, err)
	require.Equal(t, []shardmap.Sequence{
		{Name: `"public"."a b"`, NextValue: 15, MaxValue: 100000, TypeMaxValue: math.MaxInt64, Increment: 10, Remainders: []int64{5}},
		{Name: `"public"."explicit_id_seq"`, NextValue: 42, MaxValue: math.MaxInt64, TypeMaxValue: math.MaxInt64, Increment: 1,
			Remainders: []int64{0}},
		{Name: `"public"."identities_id_seq"`, NextValue: 7, MaxValue: math.MaxInt16, TypeMaxValue: math.MaxInt16, Increment: 1,
			Remainders: []int64{0}},
		{Name: `"public"."wide"`, NextValue: 1, MaxValue: math.MaxInt32, TypeMaxValue: math.MaxInt32, Increment: 1,
			Remainders: []int64{0}},
	}, sequences)

	executeSQL(t, conn, "CREATE SEQUENCE cyclic CYCLE; CREATE SEQUENCE descending INCREMENT -1")
	_, err = sequence.Read(t.Context(), conn)
	require.ErrorContains(t, err, `"cyclic" has the CYCLE option`)
	require.ErrorContains(t, err, `"descending" has increment -1`)
}

func TestReconcile_AcceptsAClassThatMovedBetweenTwoReads(t *testing.T) {
	t.Parallel()
	earlier := sequence.State{
		Name: "ids", MinValue: 1, MaxValue: math.MaxInt32, TypeMaxValue: math.MaxInt32,
		LastValue: 51, IsCalled: true, Increment: 1, Stride: 4, Stage: sequence.StageInterleaved,
	}
	later := earlier
	later.LastValue, later.Stride = 61, 2
	shards := []sequence.ShardStates{{Shard: "a", States: []sequence.State{earlier}}, {Shard: "b", States: []sequence.State{later}}}
	result := sequence.ReconcileSequences(nil, shards, 2)
	require.Empty(t, result.Errors)
	require.Greater(t, result.Sequences[0].NextValue, later.LastValue)
}

func TestReconcile(t *testing.T) {
	t.Parallel()
	recorded := shardmap.Sequence{Name: "ids", NextValue: 120, MaxValue: math.MaxInt32, TypeMaxValue: math.MaxInt32, Increment: 1}
	for _, testCase := range []struct {
		name string
		// change modifies the state of the second shard, which is at 150 in the interval 101 to 200.
		change                         func(*sequence.State)
		expectedNextValue              int64
		expectedError, expectedWarning string
	}{
		{name: "unchanged", change: func(*sequence.State) {}, expectedNextValue: 150},
		{name: "below a retired shard", change: func(s *sequence.State) { s.LastValue = 110 }, expectedNextValue: 120},
		{name: "no limit", change: func(s *sequence.State) { s.MaxValue = math.MaxInt32 }, expectedNextValue: 150},
		{name: "stored value", change: func(s *sequence.State) { s.MaxStoredValue = new(int64(900)) }, expectedNextValue: 901},
		{name: "stored sentinel", change: func(s *sequence.State) { s.MaxStoredValue = new(int64(math.MaxInt32)) },
			expectedNextValue: 150, expectedWarning: "may issue a stored value"},
		{name: "few values", change: func(s *sequence.State) { s.LastValue = math.MaxInt32 - 999 },
			expectedNextValue: math.MaxInt32 - 999, expectedWarning: "only 125 values"},
		{name: "exhausted", change: func(s *sequence.State) { s.LastValue = math.MaxInt32 - 9 }, expectedError: "to bigint"},
		{name: "overlap", change: func(s *sequence.State) { s.MinValue = 40 }, expectedError: "overlapping intervals"},
		{name: "increment", change: func(s *sequence.State) { s.Increment = 2 }, expectedError: "other increments"},
		{name: "cycle", change: func(s *sequence.State) { s.IsCyclic = true }, expectedError: "CYCLE"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			first := sequence.State{Name: "ids", MinValue: 1, MaxValue: 100, LastValue: 50, TypeMaxValue: math.MaxInt32, Increment: 1, Stride: 1}
			second := first
			second.MinValue, second.MaxValue, second.LastValue = 101, 200, 150
			testCase.change(&second)
			result := sequence.ReconcileSequences([]shardmap.Sequence{recorded, {Name: "dropped"}},
				[]sequence.ShardStates{{Shard: "first", States: []sequence.State{first}}, {Shard: "second", States: []sequence.State{second}}}, 4)
			if testCase.expectedError != "" {
				require.Len(t, result.Errors, 1)
				require.ErrorContains(t, result.Errors[0], testCase.expectedError)
				return
			}
			expected := recorded
			expected.NextValue, expected.Remainders = testCase.expectedNextValue, []int64{0}
			require.Empty(t, result.Errors)
			require.Equal(t, []shardmap.Sequence{expected}, result.Sequences)
			if testCase.expectedWarning == "" {
				require.Empty(t, result.Warnings)
			} else {
				require.Contains(t, result.Warnings[0], testCase.expectedWarning)
			}
		})
	}
}

func TestReconcile_FollowsWidenedType(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	executeSQL(t, conn, "CREATE TABLE items (id smallserial)")
	sequences, err := sequence.Read(t.Context(), conn)
	require.NoError(t, err)
	reconcileStates := func() sequence.Reconciliation {
		states, err := sequence.ReadStates(t.Context(), conn)
		require.NoError(t, err)
		return sequence.ReconcileSequences(sequences, []sequence.ShardStates{{States: states}}, shardmap.MaxShardCount)
	}
	require.ErrorContains(t, reconcileStates().Errors[0], "to bigint")

	executeSQL(t, conn, "ALTER TABLE items ALTER id TYPE bigint; ALTER SEQUENCE items_id_seq AS bigint")
	expected := sequences[0]
	expected.MaxValue, expected.TypeMaxValue = math.MaxInt64, math.MaxInt64
	require.Equal(t, sequence.Reconciliation{Sequences: []shardmap.Sequence{expected}}, reconcileStates())
}
