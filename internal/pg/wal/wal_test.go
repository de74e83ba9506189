package wal_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/pg/wal"
)

func queryValue[Value any](t *testing.T, conn *pgx.Conn, query string, arguments ...any) (value Value) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), query, arguments...).Scan(&value))
	return value
}

// readHistory decodes the log from start to its end, in chunks of chunkBytes, and keeps the changes of table notes.
func readHistory(t *testing.T, conn *pgx.Conn, start, chunkBytes uint64) *wal.History {
	fileNode := queryValue[uint32](t, conn, "SELECT pg_relation_filenode('notes')")
	history := wal.NewHistory(queryValue[time.Time](t, conn, "SELECT clock_timestamp()"))
	var decoder wal.BackwardDecoder
	for end := queryValue[uint64](t, conn, "SELECT (pg_current_wal_lsn() - '0/0')::bigint"); end > start; {
		position := (end - 1) &^ (chunkBytes - 1)
		records, _ := decoder.DecodeChunk(position,
			queryValue[[]byte](t, conn, `SELECT pg_read_binary_file('pg_wal/' || pg_walfile_name('0/1'::pg_lsn + $1::bigint),
			$1 % pg_size_bytes(current_setting('wal_segment_size')), $2)`, position, end-position))
		for _, record := range records {
			if record.Kind == wal.KindCommit || max(record.Old.FileNode, record.New.FileNode) == fileNode {
				history.AddRecord(record, position)
			}
		}
		end = position
	}
	return history
}

func TestHistory_FindsPresentRows(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		conn := postgrestest.StartServer(t).Connect(t)
		execute := func(statements ...string) {
			for _, statement := range statements {
				_, err := conn.Exec(t.Context(), statement)
				require.NoError(t, err, statement)
			}
		}
		execute("SET search_path = public", "SET synchronous_commit = on", "CREATE TABLE notes (id int PRIMARY KEY, rank int UNIQUE, body text)")
		start, startTime :=
			queryValue[uint64](t, conn, "SELECT (pg_current_wal_lsn() - '0/0')::bigint"), queryValue[time.Time](t, conn, "SELECT clock_timestamp()")
		_, err := conn.CopyFrom(t.Context(), pgx.Identifier{"notes"}, []string{"id"}, pgx.CopyFromRows([][]any{{1}, {2}, {3}}))
		require.NoError(t, err)
		execute("INSERT INTO notes VALUES (4)")
		for round := range 60 {
			// Heap-only updates, updates that change pages, and a deleted row whose address is reused.
			execute("UPDATE notes SET body = 'x' WHERE id = 2",
				fmt.Sprintf("UPDATE notes SET rank = %d, body = repeat('y', 1500) WHERE id = 3", round),
				"INSERT INTO notes VALUES (5); UPDATE notes SET body = 'z' WHERE id = 4", "DELETE FROM notes WHERE id = 5")
			if round%20 == 10 { // Page images with and without compression, and the padding of a segment.
				execute("VACUUM notes", "CHECKPOINT", "SET wal_compression = "+[]string{"off", "pglz"}[round/20%2], "SELECT pg_switch_wal()")
			}
		}
		for _, chunkBytes := range []uint64{wal.PageBytes * 4, 1 << 20} {
			history, countsByID := readHistory(t, conn, start, chunkBytes), map[int]int{}
			for _, transaction := range history.Transactions {
				require.WithinRange(t, transaction.Time, startTime, time.Now())
				countsByID[queryValue[int](t, conn, "SELECT coalesce(min(id), 0) FROM notes WHERE ctid = $1::text::tid",
					fmt.Sprintf("(%d,%d)", transaction.Row.Block, transaction.Row.Offset))]++
			}
			require.Equal(t, map[int]int{0: 60, 1: 1, 2: 60, 3: 60, 4: 61}, countsByID)
		}
	})
}

func FuzzBackwardDecoder(f *testing.F) {
	f.Add(binary.LittleEndian.AppendUint32(nil, 40), uint32(0))
	f.Add([]byte("\x18\x00\x00\x00abcdefghijkl\x20\x0a\x00\x00crc!"), uint32(9000))
	f.Fuzz(func(t *testing.T, payload []byte, remainingBytes uint32) {
		page := make([]byte, wal.PageBytes)
		page[2] = byte(min(remainingBytes, 1))
		binary.LittleEndian.PutUint32(page[16:], remainingBytes)
		copy(page[24:], payload)
		var decoder wal.BackwardDecoder
		for range 2 { // The second call has the continuation of the first.
			_, validBytes := decoder.DecodeChunk(0, page)
			require.Equal(t, wal.PageBytes, validBytes)
		}
		records, validBytes := decoder.DecodeChunk(wal.PageBytes, page)
		require.Empty(t, records)
		require.Zero(t, validBytes)
	})
}
