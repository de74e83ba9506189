package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

type script = []pgproto3.FrontendMessage

func buildQueries(texts ...string) (messages script) {
	for _, sql := range texts {
		messages = append(messages, &pgproto3.Query{String: sql})
	}
	return messages
}

func buildCopy(options string, chunks ...string) script {
	messages := buildQueries("COPY items (id, customer_id, tenant_id) FROM STDIN " + options)
	for _, chunk := range chunks {
		messages = append(messages, &pgproto3.CopyData{Data: []byte(chunk)})
	}
	return append(messages, &pgproto3.CopyDone{})
}

// buildPipeline returns Parse, Bind, Describe and Execute for each of texts, without a Sync.
func buildPipeline(texts ...string) (messages script) {
	for _, sql := range texts {
		messages = append(messages, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})
	}
	return messages
}

// sendMessages writes messages past pgx, which must not be used until every reply has been read.
func sendMessages(t *testing.T, conn *pgx.Conn, messages ...pgproto3.FrontendMessage) {
	require.NoError(t, conn.PgConn().Conn().SetDeadline(time.Now().Add(testTimeout)))
	for _, message := range messages {
		conn.PgConn().Frontend().Send(message)
	}
	require.NoError(t, conn.PgConn().Frontend().Flush())
}

// receiveUntil returns the replies up to the first that starts with lastPrefix, without what differs between servers.
func receiveUntil(t *testing.T, conn *pgx.Conn, lastPrefix string) (transcript []string) {
	for {
		message, err := conn.PgConn().Frontend().Receive()
		require.NoError(t, err, transcript)
		line := strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			line += fmt.Sprintf(" %s %s at %d", message.Severity, message.Code, message.Position)
		case *pgproto3.NoticeResponse:
			line += " " + message.Code
		case *pgproto3.RowDescription:
			for _, field := range message.Fields {
				line += fmt.Sprintf(" %s:%d:%d", field.Name, field.DataTypeOID, field.Format)
			}
		case *pgproto3.DataRow:
			line += fmt.Sprintf(" %q", message.Values)
		case *pgproto3.CommandComplete:
			line += " " + string(message.CommandTag)
		default:
			line += fmt.Sprintf(" %v", message)
		}
		if transcript = append(transcript, line); strings.HasPrefix(line, lastPrefix) {
			return transcript
		}
	}
}

func runScript(t *testing.T, conn *pgx.Conn, messages script) []string {
	sendMessages(t, conn, append(messages, buildQueries("ROLLBACK", "SELECT * FROM items ORDER BY id", "SELECT 'end'")...)...)
	return append(receiveUntil(t, conn, `DataRow ["end"]`), receiveUntil(t, conn, "ReadyForQuery")...)
}

// buildScripts returns conversations over the rows of customer 1 and a spread of other customers.
func buildScripts() map[string]script {
	sync, flush := &pgproto3.Sync{}, &pgproto3.Flush{}
	insert := func(id int) string {
		return fmt.Sprintf("INSERT INTO items (id, customer_id, tenant_id) VALUES (%d, 1, 1)", id)
	}
	const (
		readOne        = "SELECT id, total FROM items WHERE customer_id = 1 AND tenant_id = 1 ORDER BY id"
		pointRead      = "SELECT id, total + 1, id * 3000000000 FROM items WHERE customer_id = 1 AND tenant_id = 1 AND id = "
		readAll        = "SELECT total, body FROM items ORDER BY id DESC"
		violation      = "UPDATE items SET total = -1 WHERE customer_id = 1 AND tenant_id = 1"
		duplicate      = "UPDATE items SET slot = 1 WHERE customer_id = 1 AND tenant_id = 1"
		linguisticSort = `SELECT id FROM items ORDER BY chr(60 + id::integer % 20 * 5) COLLATE "und-x-icu", id`
		gathered       = "SELECT total, rank() OVER (ORDER BY id) FROM items ORDER BY id"
		showZone       = "SELECT current_setting('timezone'), '2020-01-01 00:00+00'::timestamptz FROM items WHERE id = 1"
	)
	fetch := func(sql string) script {
		return script{
			&pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: "p", ResultFormatCodes: []int16{1, 0}},
			&pgproto3.Describe{ObjectType: 'P', Name: "p"}, flush, &pgproto3.Execute{Portal: "p", MaxRows: 1}, sync,
			&pgproto3.Query{String: insert(100)}, &pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Execute{Portal: "p", MaxRows: 1}, sync,
			&pgproto3.Close{ObjectType: 'P', Name: "p"}, &pgproto3.Execute{Portal: "p"}, sync,
		}
	}
	runPrepared := func(names ...string) (messages script) {
		for index, name := range names {
			if messages = append(messages, &pgproto3.Bind{PreparedStatement: name}); index != 2 {
				messages = append(messages, &pgproto3.Describe{ObjectType: 'P'})
			}
			messages = append(messages, &pgproto3.Execute{})
		}
		return append(messages, sync)
	}
	begin := buildQueries("BEGIN")
	return map[string]script{
		"empty": append(append(buildQueries("", ";", "/* */"), buildPipeline("")...), sync),
		"reads": buildQueries(readOne, readAll, "SELECT count(*), sum(total), max(id) FROM items",
			"SELECT id FROM items ORDER BY id LIMIT 3 OFFSET 2", "TABLE currencies"),
		"literals": buildQueries(pointRead+"1", pointRead+"'1'", pointRead+"'x'", pointRead+"''", pointRead+"'1'::int AND missing = 2",
			pointRead+"9999999999", pointRead+"1 AND body = 'it''s'", pointRead+"1 AND 'a' = 'a'", pointRead+"1 AND total / 0 = 1"),
		"prepared pipeline": slices.Concat(script{
			&pgproto3.Parse{Name: "read", Query: readOne}, &pgproto3.Parse{Name: "insert", Query: insert(100) + " RETURNING id"},
			&pgproto3.Parse{Name: "update", Query: "UPDATE items SET total = 7 WHERE customer_id = 1 AND tenant_id = 1"},
			&pgproto3.Parse{Name: "violation", Query: violation}, &pgproto3.Parse{Name: "duplicate", Query: duplicate}, sync,
		}, runPrepared("read", "read"), runPrepared("insert", "violation", "read"), runPrepared("insert", "duplicate", "read"),
			runPrepared("read", "insert", "update", "read"), runPrepared("update", "insert"), runPrepared("update", "missing")),
		"errors": buildQueries("SELEC 1", "SELECT  missing FROM items WHERE customer_id = 1", "SELECT 1 / 0", violation),
		"multi": buildQueries(insert(100)+";"+readOne, insert(101)+";"+violation, insert(102)+"; COMMIT;"+insert(103)+";"+violation,
			insert(104)+"; BEGIN;"+insert(105)),
		"transaction": buildQueries("BEGIN", "BEGIN", insert(100), readAll, "COMMIT", "COMMIT", "START TRANSACTION", insert(101),
			"ROLLBACK", "BEGIN", violation, readOne, "COMMIT"),
		"chain": buildQueries("COMMIT AND CHAIN", "BEGIN ISOLATION LEVEL SERIALIZABLE",
			insert(100), "COMMIT AND CHAIN", "SHOW transaction_isolation", readOne, "ROLLBACK"),
		"modes": buildQueries("BEGIN", "SET LOCAL work_mem = '5MB'", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY",
			readOne, "SHOW work_mem", insert(100)),
		"deferred": buildQueries("BEGIN", duplicate, "COMMIT", "BEGIN", "SET CONSTRAINTS ALL IMMEDIATE", duplicate),
		"sequence": buildQueries("BEGIN", "SELECT nextval('tickets') > 0", insert(100), "COMMIT"),
		"keyless": buildQueries("UPDATE items SET total = 7 WHERE id = 9 RETURNING id", "DELETE FROM items WHERE id = 0",
			"BEGIN", "DELETE FROM items WHERE id = 2", "SHOW lock_timeout", "SELECT id FROM items WHERE id = 1 FOR UPDATE", "COMMIT"),
		"savepoints": buildQueries("SAVEPOINT a", "BEGIN", "SAVEPOINT a", insert(100), "ROLLBACK TO a", insert(101),
			"SAVEPOINT b", violation, "RELEASE b", "ROLLBACK TO b", insert(102), "RELEASE a", "COMMIT", "BEGIN", "ROLLBACK TO a"),
		"settings": buildQueries("SET TIME ZONE 'Asia/Tokyo'", showZone, "BEGIN", "SET LOCAL timezone = 'EST5EDT'",
			showZone, insert(100), showZone, "COMMIT", showZone, "SET timezone = 'nowhere'", "RESET ALL", showZone),
		"undo setting": buildQueries("BEGIN", insert(100), `SET application_name = 'it''s \'`, "SAVEPOINT a", "SET timezone = 'Asia/Tokyo'",
			"ROLLBACK TO a", showZone, "COMMIT", "SET work_mem = '9MB'; SELECT 1 / 0", "SHOW work_mem", "DISCARD ALL"),
		"set_config": buildQueries("SELECT set_config('timezone', 'Asia/Tokyo', false), set_config('work_mem', '7168', true)",
			showZone, "SHOW work_mem", "BEGIN", insert(100),
			"SELECT set_config('timezone', 'EST5EDT', true)", showZone, "COMMIT", showZone, "SELECT set_config('timezone', NULL, false)", showZone),
		"collation": buildQueries(linguisticSort, "BEGIN", insert(100), linguisticSort, insert(101), "COMMIT"),
		"view":      buildQueries("SELECT * FROM item_totals ORDER BY id", "SELECT count(*) FROM item_totals"),
		"copy out": buildQueries("COPY ("+readAll+") TO STDOUT", "COPY ("+readOne+") TO STDOUT BINARY; SELECT 1",
			"COPY currencies TO STDOUT CSV HEADER FORCE QUOTE *",
			"COPY (SELECT id FROM items WHERE false) TO STDOUT BINARY", "COPY items (missing) TO STDOUT",
			"COPY (SELECT id, repeat('x', 20000) FROM items ORDER BY id) TO STDOUT"),
		"copy in": slices.Concat(buildCopy("", "100\t1\t1\n101\t1", "\t1\n"), buildCopy("CSV HEADER", "a,b,c\r\n102,1,1"),
			buildCopy(""), buildCopy("", "103\t1\n"),
			buildCopy("", "104\t1\t1\n100\t1\t1\n"), buildCopy("", "105\t1\t1\n")[:2], script{&pgproto3.CopyFail{Message: "canceled"}}),
		"search path": buildQueries("SET search_path = pg_catalog", "SELECT id FROM public.items WHERE id = 1",
			"SET search_path = missing, public", readOne, "SHOW search_path"),
		"pipeline":      append(buildPipeline(insert(100), readAll, insert(101), "SHOW work_mem"), sync),
		"failed batch":  append(buildPipeline(insert(100), violation, insert(101)), flush, sync),
		"batch block":   append(buildPipeline(insert(100), "BEGIN", insert(101), "COMMIT", insert(102), duplicate), sync),
		"cursor":        append(begin, fetch(readOne)...),
		"multi cursor":  append(begin, fetch(readAll)...),
		"write cursor":  append(begin, fetch("UPDATE items SET total = 5 WHERE customer_id = 1 AND tenant_id = 1 RETURNING total, body")...),
		"lost portal":   fetch(readOne),
		"gather portal": append(begin, fetch(gathered)...),
		"gather": slices.Concat(buildQueries(gathered, "COPY ("+gathered+") TO STDOUT CSV HEADER", "SELECT missing FROM items HAVING true",
			"SELECT (SELECT now() FROM items LIMIT 1) = now(), count(DISTINCT now()) FROM items", "BEGIN", insert(100), gathered,
			"DELETE FROM items WHERE id IN (SELECT id FROM items ORDER BY id DESC LIMIT 2)",
			"UPDATE items SET customer_id = 1 WHERE id = (SELECT max(id) FROM items) RETURNING id", "COMMIT",
			"COPY (SELECT repeat('x', 20000), rank() OVER (ORDER BY id) FROM items) TO STDOUT"), buildPipeline(gathered), script{sync}),
		"declare": buildQueries("DECLARE a CURSOR FOR "+readAll, "DECLARE a CURSOR WITH HOLD FOR SELECT missing FROM items",
			`DECLARE "for" NO SCROLL CURSOR WITH HOLD FOR `+readAll, insert(100), `FETCH 0 "for"`, `FETCH 2 "for"`, `MOVE 2 "for"`,
			`FETCH RELATIVE 2 "for"`, `FETCH ABSOLUTE 9 "for"`, `FETCH ALL "for"`, `FETCH "for"`, `CLOSE "for"`, `CLOSE "for"`, "FETCH a",
			"DECLARE a BINARY CURSOR FOR "+gathered+"; FETCH 3 a", "FETCH a", "DECLARE a CURSOR WITH HOLD FOR "+readOne+" FOR SHARE",
			"DECLARE a CURSOR WITH HOLD FOR SELECT id, repeat('x', 30000) FROM items ORDER BY id", "FETCH 11 a", "DISCARD ALL", "FETCH a"),
		"declare in a transaction": buildQueries("BEGIN", insert(100), "DECLARE a CURSOR FOR "+readOne, "SAVEPOINT s",
			"DECLARE b CURSOR WITH HOLD FOR "+gathered, "RELEASE s", "SAVEPOINT s", "DECLARE c CURSOR WITH HOLD FOR TABLE currencies",
			"FETCH b", "DECLARE a CURSOR FOR SELECT", "ROLLBACK TO s", insert(101), "FETCH ALL a", "COMMIT", "FETCH a", "FETCH b", "FETCH c",
			"BEGIN", "DECLARE a CURSOR WITH HOLD FOR "+readOne, "FETCH b", "ROLLBACK", "FETCH a", "FETCH ALL b", "CLOSE ALL", "FETCH b"),
		"declare with parameters": {
			&pgproto3.Parse{Query: "DECLARE a CURSOR WITH HOLD FOR SELECT id, to_timestamp(id), body FROM items WHERE id > $1 ORDER BY id"},
			&pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Bind{Parameters: [][]byte{[]byte("2")}}, &pgproto3.Execute{}, sync,
			&pgproto3.Describe{ObjectType: 'P', Name: "a"}, &pgproto3.Parse{Name: "f", Query: "FETCH 2 a"},
			&pgproto3.Describe{ObjectType: 'S', Name: "f"}, &pgproto3.Bind{PreparedStatement: "f"}, &pgproto3.Execute{}, sync,
			&pgproto3.Bind{PreparedStatement: "f", ResultFormatCodes: []int16{0, 1, 1}}, &pgproto3.Describe{ObjectType: 'P'},
			&pgproto3.Execute{}, sync, &pgproto3.Query{String: "SET TIME ZONE 'Asia/Tokyo'; FETCH a"},
		},
		"row limit": {
			&pgproto3.Parse{Query: readOne}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 2}, sync,
			&pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Execute{}, sync,
			&pgproto3.Parse{Query: insert(100)}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, sync,
		},
		"statements": {
			&pgproto3.Parse{Name: "s", Query: "SELECT id FROM items WHERE customer_id = $1 ORDER BY id LIMIT $2", ParameterOIDs: []uint32{23}},
			&pgproto3.Describe{ObjectType: 'S', Name: "s"}, sync, &pgproto3.Parse{Name: "s", Query: "SELECT 1"}, sync,
			&pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1, 0}, Parameters: [][]byte{{0, 0, 0, 1}, []byte("2")}},
			&pgproto3.Execute{}, sync,
			&pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{nil, nil}}, &pgproto3.Execute{}, sync,
			&pgproto3.Bind{PreparedStatement: "s"}, sync, &pgproto3.Query{String: "DEALLOCATE s"}, &pgproto3.Bind{PreparedStatement: "s"}, sync,
			&pgproto3.Parse{Name: "t", Query: "SELECT missing FROM items"}, sync, &pgproto3.Describe{ObjectType: 'S', Name: "t"}, sync,
			&pgproto3.Parse{Query: "BEGIN"}, &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Close{ObjectType: 'S'}, sync,
		},
		"large": buildQueries("UPDATE items SET body = repeat('x', 100000) WHERE customer_id = 1 AND tenant_id = 1", readAll,
			"SELECT body FROM items WHERE customer_id = 1 AND tenant_id = 1 AND body <> '"+strings.Repeat("y", 100000)+"'"),
	}
}

// TestRun_MatchesPostgreSQL compares the router's replies with those of one plain server, message by message.
func TestRun_MatchesPostgreSQL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 3, router.Options{})
	// The last server stays unfenced, and the move uses the two before it.
	reference := c.servers[4]

	compareScripts := func(t *testing.T) {
		for name, messages := range buildScripts() {
			t.Run(name, func(t *testing.T) {
				var transcripts [2][]string
				for index, address := range []string{reference.Address, c.address} {
					conn := c.connectTo(address)
					for _, row := range queryColumn[[]int64](t, conn, "SELECT ARRAY[id, customer_id, tenant_id] FROM items") {
						executeSQL(t, conn, "DELETE FROM items WHERE id = $1 AND customer_id = $2 AND tenant_id = $3", row[0], row[1], row[2])
					}
					for id := 1; id <= 12; id++ {
						executeSQL(t, conn, insertSQL, id, max(1, id-3), max(1, id-3))
					}
					transcripts[index] = runScript(t, conn, messages)
					require.NoError(t, conn.Close(t.Context()))
				}
				require.Equal(t, transcripts[0], transcripts[1])
			})
		}
	}
	t.Run("without a move", compareScripts)
	c.startMove()
	c.freezeTenant(1).commitCut()
	t.Run("during a move", compareScripts)
}
