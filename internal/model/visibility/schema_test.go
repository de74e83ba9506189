package visibility_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func executeSQL(t testing.TB, conn *pgx.Conn, format string, arguments ...any) {
	t.Helper()
	_, err := conn.Exec(t.Context(), fmt.Sprintf(format, arguments...))
	require.NoError(t, err)
}

func startShard(t testing.TB) (*postgrestest.Server, *pgx.Conn) {
	server := postgrestest.StartServer(t)
	conn := server.Connect(t)
	executeSQL(t, conn, "CREATE SCHEMA pgrekey; %s; %[1]s", visibility.SchemaSQL)
	return server, conn
}

// Transactions prepare, summarize, commit and roll back in random order, some of them in a subtransaction.
// The index of a transaction is also its peer, and its seed is also its epoch.
func TestSchemaSQL_ReportsExactlyTheCommittedTags(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		_, conn := startShard(t)
		random := rand.New(rand.NewPCG(1, 1))
		var preparedSeeds [8]int64
		var expected visibility.Report
		for range 500 {
			index := random.IntN(len(preparedSeeds))
			switch seed := preparedSeeds[index]; {
			case seed == 0:
			case random.IntN(4) == 0:
				executeSQL(t, conn, "ROLLBACK PREPARED '%d'", index)
			default:
				executeSQL(t, conn, "COMMIT PREPARED '%d'", index)
				var tag int64
				require.NoError(t, conn.QueryRow(t.Context(), "SELECT hashtextextended($1, $2)", fmt.Sprint(index, " 9"), seed).Scan(&tag))
				expected.Digest ^= tag
				if index == 1 || index == 2 || index >= 5 {
					expected.SharedTags ^= tag
				} else {
					expected.OutsideEpoch = max(expected.OutsideEpoch, seed)
				}
			}
			preparedSeeds[index] = random.Int64()
			executeSQL(t, conn, "BEGIN; %s; SELECT pgrekey.record_commit(9, '{%d,9}', %d, %[3]d); PREPARE TRANSACTION '%[2]d'",
				[]string{"", "SAVEPOINT a"}[index%2], index, preparedSeeds[index])
			var text string
			require.NoError(t, conn.QueryRow(t.Context(), "SELECT pgrekey.format_commit_report('{[1,3),[5,10)}', 0)").Scan(&text))
			require.Equal(t, &expected, visibility.ParseReport(text))
		}
	})
}

// A repair can name only the transactions whose tags are not summarized. The seed 0 always summarizes.
func TestSchemaSQL_KeepsTheTagOfTheSummarizingTransaction(t *testing.T) {
	t.Parallel()
	server, conn := startShard(t)
	otherConn := server.Connect(t)
	var checksum int64
	for index, precedesSnapshotBound := range []bool{false, true, false, true} {
		executeSQL(t, conn, "BEGIN")
		var transactionID uint32
		var tag int64
		seed := 16 * index
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT xid(pg_current_xact_id()), hashtextextended('0 1', $1)", seed).Scan(&transactionID, &tag))
		if precedesSnapshotBound {
			executeSQL(t, otherConn, "SELECT pg_current_xact_id()")
		}
		executeSQL(t, conn, "SELECT pgrekey.record_commit(0, '{0,1}', %d, 0); COMMIT", seed)
		rows, _ := conn.Query(t.Context(), visibility.PairTagsSQL, []string{"{[1,2)}"})
		tags, err := pgx.CollectExactlyOneRow(rows, pgx.RowToStructByPos[visibility.PairTags])
		require.NoError(t, err)
		checksum ^= tag
		require.Equal(t, visibility.PairTags{Checksum: checksum, RecentTags: []int64{tag}, TransactionIDs: []uint32{transactionID}}, tags)
	}
}

// BenchmarkSchemaSQL measures the functions inside the server, each call in its own transaction.
func BenchmarkSchemaSQL(b *testing.B) {
	server, conn := startShard(b)
	measure := func(name, call string) {
		b.Run(name, func(b *testing.B) {
			executeSQL(b, conn, "DO $$ BEGIN FOR n IN 1..%d LOOP PERFORM %s; COMMIT; END LOOP; END $$", b.N, call)
		})
	}
	measureProtocol := func(name string, peerCount int) {
		measure("record with "+name,
			fmt.Sprintf("pgrekey.record_commit(0, ARRAY[0, 1 + n %% %d], (random() * 1e15)::bigint, 0)", peerCount))
		measure("report with "+name, "pgrekey.format_commit_report('{[0,320)}')")
	}
	measure("empty transaction", "1")
	executeSQL(b, conn, "SELECT setval('pgrekey.reference_writer', pg_current_xact_id()::text::bigint)")
	measure("reference check", "pgrekey.wait_for_reference_write(0)")
	measureProtocol("3 peers", 3)
	measureProtocol("319 peers", 319)
	executeSQL(b, server.Connect(b), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	measureProtocol("319 peers and an old snapshot", 319)
}
