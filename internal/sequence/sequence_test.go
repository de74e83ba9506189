package sequence_test

import (
	"math"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/postgres/postgrestest"
	"github.com/pgrekey/pgrekey/internal/sequence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

func execute(t *testing.T, conn *pgx.Conn, script string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), "SET search_path = public;"+script)
	require.NoError(t, err)
}

func queryInteger(t *testing.T, conn *pgx.Conn, query string) int64 {
	t.Helper()
	var value int64
	require.NoError(t, conn.QueryRow(t.Context(), query).Scan(&value))
	return value
}

func TestAllocate_GrantsAreDisjoint(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		initial := shardmap.Sequence{NextValue: rapid.Int64().Draw(t, "nextValue"), Increment: rapid.Int64Min(1).Draw(t, "increment")}
		initial.MaxValue = rapid.Int64Min(initial.NextValue).Draw(t, "maxValue")
		sequences, nextValue := []shardmap.Sequence{initial}, initial.NextValue
		for _, shardCount := range rapid.SliceOf(rapid.IntRange(1, shardmap.MaxShardCount)).Draw(t, "shardCounts") {
			remaining, grants, err := sequence.Allocate(sequences, shardCount)
			require.Equal(t, nextValue, sequences[0].NextValue)
			if err != nil {
				require.ErrorContains(t, err, "too few ungranted values")
				continue
			}
			require.Equal(t, nextValue, grants[0].FirstValue)
			require.Positive(t, grants[0].ValueCount)
			require.Zero(t, grants[0].ValueCount%initial.Increment)
			nextValue += grants[0].ValueCount * int64(shardCount)
			require.Greater(t, nextValue, grants[0].FirstValue)
			require.LessOrEqual(t, nextValue, initial.MaxValue)
			require.Equal(t, nextValue, remaining[0].NextValue)
			sequences = remaining
		}
	})
}

func TestAllocate_LastsForManyMoves(t *testing.T) {
	t.Parallel()
	sequences := []shardmap.Sequence{{NextValue: 1, MaxValue: math.MaxInt32, Increment: 1}, {NextValue: 1, MaxValue: math.MaxInt64, Increment: 1}}
	for range 10 {
		remaining, grants, err := sequence.Allocate(sequences, 256)
		require.NoError(t, err)
		require.Greater(t, grants[0].ValueCount, int64(150_000))
		require.Equal(t, int64(1e12), grants[1].ValueCount)
		sequences = remaining
	}
	require.Less(t, sequences[1].NextValue, int64(1<<53))
}

func TestRead(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	execute(t, conn, `
		CREATE SEQUENCE "a b" START 5 INCREMENT 10 MAXVALUE 100000; SELECT nextval('"a b"');
		CREATE TABLE explicit (id bigserial PRIMARY KEY); INSERT INTO explicit VALUES (41);
		CREATE TABLE identities (id smallint GENERATED ALWAYS AS IDENTITY (START 7));
		CREATE SEQUENCE wide; CREATE TABLE narrow (id integer DEFAULT nextval('wide'));
		CREATE SCHEMA pgrekey; CREATE SEQUENCE pgrekey.own CYCLE`)
	sequences, err := sequence.Read(t.Context(), conn)
	require.NoError(t, err)
	require.Equal(t, []shardmap.Sequence{
		{Name: `"public"."a b"`, NextValue: 15, MaxValue: 100000, TypeMaxValue: math.MaxInt64, Increment: 10},
		{Name: `"public"."explicit_id_seq"`, NextValue: 42, MaxValue: math.MaxInt64, TypeMaxValue: math.MaxInt64, Increment: 1},
		{Name: `"public"."identities_id_seq"`, NextValue: 7, MaxValue: math.MaxInt16, TypeMaxValue: math.MaxInt16, Increment: 1},
		{Name: `"public"."wide"`, NextValue: 1, MaxValue: math.MaxInt32, TypeMaxValue: math.MaxInt32, Increment: 1},
	}, sequences)

	execute(t, conn, "CREATE SEQUENCE cyclic CYCLE; CREATE SEQUENCE descending INCREMENT -1")
	_, err = sequence.Read(t.Context(), conn)
	require.ErrorContains(t, err, `"cyclic" has the CYCLE option`)
	require.ErrorContains(t, err, `"descending" has increment -1`)
}

func TestApplyGrants(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	execute(t, conn, "CREATE TABLE items (id integer GENERATED ALWAYS AS IDENTITY (INCREMENT 10)); INSERT INTO items DEFAULT VALUES")
	const insertQuery = "INSERT INTO items DEFAULT VALUES RETURNING id"
	grants := []shardmap.SequenceGrant{{Name: `"public"."items_id_seq"`, FirstValue: 11, ValueCount: 30}}
	for _, expected := range []int64{71, 81} {
		require.NoError(t, sequence.ApplyGrants(t.Context(), conn, grants, 2))
		require.Equal(t, expected, queryInteger(t, conn, insertQuery))
	}

	execute(t, conn, "ALTER SEQUENCE items_id_seq NO MAXVALUE")
	require.NoError(t, sequence.ApplyGrants(t.Context(), conn, grants, 2))
	require.Equal(t, int64(91), queryInteger(t, conn, insertQuery))
	require.NoError(t, sequence.ApplyGrants(t.Context(), conn, grants, 2))
	_, err := conn.Exec(t.Context(), insertQuery)
	require.Equal(t, "2200H", postgres.GetSQLState(err), "sequence_generator_limit_exceeded")

	require.ErrorContains(t, sequence.ApplyGrants(t.Context(), conn, grants, 1), "has issued 91, which is above its interval 41 to 70")
	require.ErrorContains(t, sequence.ApplyGrants(t.Context(), conn, []shardmap.SequenceGrant{{Name: "missing"}}, 0), "does not exist")
	require.NoError(t, sequence.ApplyGrants(t.Context(), conn, nil, 0))
}

func TestReconcile(t *testing.T) {
	t.Parallel()
	recorded := shardmap.Sequence{Name: "ids", NextValue: 201, MaxValue: math.MaxInt32, TypeMaxValue: math.MaxInt32, Increment: 1}
	for _, testCase := range []struct {
		name string
		// change modifies the state of the second shard, which has the interval 101 to 200.
		change                         func(*sequence.State)
		expectedNextValue              int64
		expectedError, expectedWarning string
	}{
		{name: "unchanged", change: func(*sequence.State) {}, expectedNextValue: 201},
		{name: "raised limit", change: func(s *sequence.State) { s.MaxValue = 500 }, expectedNextValue: 501},
		{name: "stored value", change: func(s *sequence.State) { s.MaxStoredValue = new(int64(900)) }, expectedNextValue: 901},
		{name: "stored sentinel", change: func(s *sequence.State) { s.MaxStoredValue = new(int64(math.MaxInt32)) },
			expectedNextValue: 201, expectedWarning: "may issue a stored value"},
		{name: "small grant", change: func(s *sequence.State) { s.MaxValue = math.MaxInt32 - 1000 },
			expectedNextValue: math.MaxInt32 - 999, expectedWarning: "only 62 values"},
		{name: "no limit", change: func(s *sequence.State) { s.MaxValue = math.MaxInt32 }, expectedError: "on shard second can issue values up to"},
		{name: "overlap", change: func(s *sequence.State) { s.MinValue = 100 }, expectedError: "overlapping intervals"},
		{name: "cycle", change: func(s *sequence.State) { s.IsCyclic = true }, expectedError: "CYCLE"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			first := sequence.State{Name: "ids", MinValue: 1, MaxValue: 100, TypeMaxValue: math.MaxInt32, Increment: 1}
			second := first
			second.MinValue, second.MaxValue = 101, 200
			testCase.change(&second)
			result := sequence.Reconcile([]shardmap.Sequence{recorded, {Name: "dropped"}},
				[]sequence.ShardStates{{Shard: "first", States: []sequence.State{first}}, {Shard: "second", States: []sequence.State{second}}}, 4)
			if testCase.expectedError != "" {
				require.Len(t, result.Errors, 1)
				require.ErrorContains(t, result.Errors[0], testCase.expectedError)
				return
			}
			expected := recorded
			expected.NextValue = testCase.expectedNextValue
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
	execute(t, conn, "CREATE TABLE items (id smallserial)")
	sequences, err := sequence.Read(t.Context(), conn)
	require.NoError(t, err)
	sequences, grants, err := sequence.Allocate(sequences, 1)
	require.NoError(t, err)
	require.NoError(t, sequence.ApplyGrants(t.Context(), conn, grants, 0))
	reconcileStates := func() sequence.Reconciliation {
		states, err := sequence.ReadStates(t.Context(), conn)
		require.NoError(t, err)
		return sequence.Reconcile(sequences, []sequence.ShardStates{{States: states}}, shardmap.MaxShardCount)
	}
	require.ErrorContains(t, reconcileStates().Errors[0], "to bigint")

	execute(t, conn, "ALTER TABLE items ALTER id TYPE bigint; ALTER SEQUENCE items_id_seq AS bigint")
	require.Equal(t, sequence.Reconciliation{Sequences: []shardmap.Sequence{
		{Name: sequences[0].Name, NextValue: sequences[0].NextValue, MaxValue: math.MaxInt64, TypeMaxValue: math.MaxInt64, Increment: 1},
	}}, reconcileStates())
}
