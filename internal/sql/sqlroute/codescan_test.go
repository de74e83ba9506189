package sqlroute

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// scannedCode has bodies by the result of describeEffects.
var scannedCode = map[string][]string{
	"session": {
		"PERFORM set_config('app.a', f(1, true), false)", `PERFORM pg_catalog."set_config"(name, 'x', is_local)`, "SET app.a = 1",
		"IF a THEN SET ROLE reader; END IF", "BEGIN RESET ALL; END", "set session timezone to 'UTC'", "SET LOCAL seed = 0",
		"EXECUTE format('SET %I = %L', a, b)", "command := $q$SET $q$ || a; EXECUTE command", "UPDATE pg_catalog.pg_settings SET setting = 1",
		"PERFORM pg_try_advisory_lock(1)", "PERFORM (0.5).setseed", "CREATE TEMPORARY TABLE a ()", "CREATE TABLE pg_temp.a ()",
		"LISTEN a", "PREPARE a (int) AS SELECT 1", "EXECUTE 'DECLARE a CURSOR WITH HOLD FOR SELECT 1'", "DISCARD TEMP", "PERFORM set_limit(1)",
	},
	"": {
		"UPDATE a SET b = 1; SET CONSTRAINTS ALL DEFERRED", "EXECUTE 'UPDATE ' || a || ' SET b = 1'", "RAISE 'SET a = 1 at %', now()",
		"-- SET a = now()", "a := CASE WHEN b THEN reset ELSE load END", "CREATE TEMP TABLE a () ON COMMIT DROP", "reset := 1",
		"PERFORM pg_advisory_xact_lock(1)", "NEW.a := clock_timestamp()", "a := NEW.current_time", "a := 'now()'",
	},
	"local app.a": {"PERFORM set_config('App.A', f(1, false), true)", "SET LOCAL app.a = 1"},
	"reads app.a": {"current_setting('app.a'::text, true)", "SHOW app.a"},
	"reads *":     {"current_setting('app.' || a)"},
	"sequence":    {"currval('a')", "pg_catalog.lastval()"},
	"date":        {"CURRENT_DATE", "(now())::date", "extract(year FROM now())", "date_trunc('month'::text, now())", "age(a)", "'today'"},
	"transaction": {
		"a <= now() - interval '1 day'", "now() BETWEEN a AND b", "(now() - a) > b",
		"RETURN now()", "f(a => now())", "now() - a", "to_char(now(), 'HH24MI')", "to_char(now(), 'MI')", "'now'::timestamp",
	},
	"of statement": {"RETURN statement_timestamp()"},
}

func describeEffects(effects Effects) string {
	var parts []string
	for part, isPresent := range map[string]bool{
		"session": effects.sessionChange != "", "sequence": effects.ReadsSequenceState, "date": effects.readsDate,
		"transaction": effects.TransactionTimeRead != "", "of statement": effects.StatementTimeRead != "",
		"local " + strings.Join(effects.LocalSettings, " "): effects.LocalSettings != nil && effects.sessionChange == "",
		"reads " + strings.Join(effects.ReadSettings, " "):  effects.ReadSettings != nil,
	} {
		if isPresent {
			parts = append(parts, part)
		}
	}
	return strings.Join(parts, ", ")
}

func TestScanCode(t *testing.T) {
	t.Parallel()
	for expected, bodies := range scannedCode {
		for _, body := range bodies {
			assert.Equal(t, expected, describeEffects(scanCode(body)), body)
		}
	}
}

// FuzzIndexEffects checks that the statement that sets the time is valid for any trigger.
func FuzzIndexEffects(f *testing.F) {
	for _, bodies := range scannedCode {
		f.Add(strings.Join(bodies, ";"))
	}
	f.Add("DECLARE v timestamptz := now(); BEGIN NEW.b := coalesce(NEW.b, v); " +
		"INSERT INTO a SELECT now(), NEW.*; UPDATE a SET (b) = ROW(v); END")
	tables := []catalog.Table{{Schema: "public", Name: "a", HasTimeWriter: true, Columns: []catalog.Column{{Name: "b", TypeName: "date"}}}}
	f.Fuzz(func(t *testing.T, body string) {
		if checkText(body) != nil {
			return
		}
		indexed := newSchema(tables, &catalog.Definitions{
			Functions:    []catalog.Function{{Name: "f", Language: "plpgsql", Body: body}},
			ImplicitCode: []catalog.ImplicitCode{{Kind: "trigger", Table: tables[0].FormatName(), SQL: "f()", Events: catalog.Events}},
		})
		_, err := parseStatement(indexed.effects.total.formatSetTime())
		require.Nil(t, err)
	})
}
