package storedcode_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

func TestSummarize_FindsUnprovedTimeConversions(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	const schema = `CREATE DOMAIN instant AS timestamptz; CREATE TYPE entry AS (label text, at instant); CREATE TYPE pair AS (key text, value text);
		CREATE TABLE events (id bigint, label text, document jsonb, created_at timestamptz(3), day date, times timestamptz[]);
		CREATE TABLE archive (LIKE events);
		CREATE FUNCTION parse_time(label text) RETURNS instant LANGUAGE plpgsql AS 'BEGIN RETURN label; END';
		CREATE FUNCTION index_time(label text) RETURNS timestamp IMMUTABLE LANGUAGE sql AS 'SELECT label::timestamp';
		CREATE FUNCTION parse_times(label text) RETURNS SETOF timestamp LANGUAGE plpgsql AS 'BEGIN RETURN NEXT label; END';
		CREATE FUNCTION list_times(at timestamptz) RETURNS SETOF timestamp LANGUAGE plpgsql AS 'BEGIN RETURN NEXT at; RETURN; END';
		CREATE FUNCTION list_entries() RETURNS TABLE (label text, at timestamp) LANGUAGE plpgsql AS 'BEGIN label := ''a''; RETURN NEXT; END';
		CREATE FUNCTION round_time(at timestamptz) RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN date_trunc(''week'', at); END';
		CREATE FUNCTION copy_event(event events) RETURNS events LANGUAGE plpgsql AS 'BEGIN event.label := ''new''; RETURN event; END';`
	const declarations = `DECLARE at timestamp(0) with time zone; name text; copy archive%ROWTYPE; found_row record; item entry; member pair;
		same events.created_at%TYPE := OLD.created_at; row_count int; recent CURSOR (since int) FOR SELECT * FROM events; BEGIN `
	tables, definitions := loadSchema(t, conn, schema+formatTrigger("BEFORE UPDATE ON events FOR EACH ROW", "BEGIN END"))
	functionIndex := slices.IndexFunc(definitions.Functions, func(function catalog.Function) bool { return function.Name == "tested" })
	summarize := func(statements string) storedcode.TimeConversion {
		definitions.Functions[functionIndex].Body = declarations + statements + "; RETURN NEW; END"
		summary := storedcode.NewAnalyzer(tables, definitions).Summarize(definitions.ImplicitCode[0])
		assert.NotContains(t, summary.UnknownCause, "cannot parse", statements)
		return summary.TimeConversion
	}
	assert.Equal(t, storedcode.TimeConversion{}, summarize(`NEW.created_at := now(); NEW.created_at = CURRENT_TIMESTAMP AT TIME ZONE 'America/New_York';
		at := coalesce(NEW.created_at, OLD.created_at + interval '1 week', NULL); same := greatest(at, clock_timestamp() - '1 day'::interval);
		NEW.day := CASE WHEN at > now() THEN at::date ELSE '2020-01-01' END; NEW.times[1] := round_time(at); NEW.times := NEW.times || ARRAY[at];
		at := (SELECT max(created_at) FROM archive); SELECT label, min(created_at) INTO name, at FROM events GROUP BY 1;
		SELECT * INTO copy FROM events; copy := NEW; NEW := copy_event(OLD); copy.label := name; at := copy.created_at; row_count := name;
		FOR found_row IN SELECT * FROM events LOOP at := found_row.created_at; found_row.label := name; END LOOP;
		FOR index IN 1..2 LOOP FOREACH at IN ARRAY NEW.times LOOP NULL; END LOOP; END LOOP; FOR other IN recent(1) LOOP NULL; END LOOP;
		item := ROW(name, at); item.label := name; at := item.at; member := name; member.value := name; GET DIAGNOSTICS row_count = ROW_COUNT;
		INSERT INTO archive SELECT * FROM jsonb_populate_record(NULL::archive, to_jsonb(NEW)) RETURNING created_at INTO at;
		at := (to_jsonb(OLD) ->> 'created_at')::timestamptz; at := (NEW.day || ' 12:00')::timestamp; PERFORM date(at), index_time(name), list_times(at), list_entries();
		PERFORM FROM jsonb_to_record(NEW.document) AS fields (id int); PERFORM jsonb_populate_record(member, NEW.document);
		EXECUTE name INTO name USING at; EXECUTE 'SELECT now()' INTO at;
		at := `+fencesql.FormatCastWrapper("NEW.label::timestamptz", "NEW.label", "timestamptz")))
	assert.Equal(t, storedcode.TimeConversion{Settings: []string{"app.time"}},
		summarize("at := coalesce(nullif(current_setting('app.time', true), '')::timestamptz, now())"))
	assert.Equal(t, storedcode.DateOnly, summarize("NEW.day := NEW.label").Content)
	for _, statements := range []string{
		"NEW.created_at := NEW.label", "at := NEW.document ->> 'at'", "same := 'no' || 'w'", "NEW.times := '{now}'", "NEW.times[1] := name",
		"at := coalesce(name, '2020-01-01')", "at := current_setting('app.a') || current_setting('app.b')",
		"DECLARE other timestamp := NEW.label; BEGIN NULL; END", "DECLARE name timestamptz; BEGIN name := NEW.label; END",
		"SELECT label INTO at FROM events", "SELECT label AS created_at INTO found_row FROM events; at := found_row.created_at",
		"SELECT 1, name INTO row_count, at", "SELECT 1, name INTO item", "SELECT 1, '', NULL, label INTO copy FROM events",
		"SELECT 1, name INTO found_row; item := found_row", "found_row := NEW; found_row.created_at := name",
		"item := name", "item.at := name", "item := member", "item := ROW(name, name)", "PERFORM ROW(name, name)::entry",
		"FOR at IN SELECT label FROM events LOOP NULL; END LOOP", "FOREACH at IN ARRAY ARRAY[name] LOOP NULL; END LOOP", "FETCH recent INTO at",
		"EXECUTE name INTO at", "EXECUTE 'SELECT label FROM events' INTO at",
		"FOR found_row IN EXECUTE name LOOP at := name; END LOOP", "CREATE TABLE other AS SELECT label::timestamp FROM events",
		"PERFORM parse_time(name)", "PERFORM parse_times(name)", "PERFORM lower(name)::instant", "PERFORM NEW.label::tstzrange", "PERFORM timestamptz(name)",
		"NEW := jsonb_populate_record(NEW, NEW.document)", "PERFORM FROM json_to_recordset('[]') AS fields (at timestamp)",
		"PERFORM (name).timestamptz", "PERFORM part.timestamp FROM unnest(ARRAY[name]) AS part",
		"PERFORM timestamp_in(name::cstring, 0, -1)", "PERFORM FROM XMLTABLE('/a' PASSING xml(name) COLUMNS at timestamp)",
	} {
		assert.Equal(t, storedcode.TimeOfDay, summarize(statements).Content, statements)
	}
}
