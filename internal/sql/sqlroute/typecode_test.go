package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const typeCodeSQL = `CREATE TYPE code AS ENUM ('a'); CREATE DOMAIN checked_code AS code; CREATE TYPE grade AS ENUM ('a');
	CREATE TABLE currencies (code text, rate bigint);
	CREATE TABLE lines (id bigint, customer_id bigint, total bigint, grade grade);
	CREATE TABLE invoices (id bigint, customer_id bigint, total bigint, codes checked_code[]);
	CREATE FUNCTION count_code(code) RETURNS bigint RETURN (SELECT count(*) FROM lines);
	CREATE FUNCTION count_grade(grade) RETURNS bigint RETURN (SELECT count(*) FROM lines);
	CREATE FUNCTION count_lines(bigint) RETURNS bigint RETURN (SELECT count(*) FROM lines);
	CREATE FUNCTION find_rate(bigint) RETURNS bigint RETURN (SELECT max(rate) FROM currencies);
	CREATE FUNCTION run_query(bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN EXECUTE ''SELECT 1''; RETURN 1; END';
	CREATE FUNCTION add_counts(bigint, bigint) RETURNS bigint RETURN count_lines(1);
	CREATE CAST (code AS bigint) WITH FUNCTION count_code; CREATE CAST (grade AS bigint) WITH FUNCTION count_grade AS ASSIGNMENT;
	CREATE OPERATOR @# (RIGHTARG = bigint, FUNCTION = count_lines); CREATE OPERATOR @% (RIGHTARG = bigint, FUNCTION = find_rate);
	CREATE OPERATOR @! (RIGHTARG = bigint, FUNCTION = run_query); CREATE OPERATOR - (RIGHTARG = code, FUNCTION = count_code);
	CREATE FUNCTION scale_lines(text, bigint) RETURNS bigint RETURN count_lines($2);
	CREATE OPERATOR * (LEFTARG = text, RIGHTARG = bigint, FUNCTION = scale_lines);
	CREATE FUNCTION apply_operator(bigint) RETURNS bigint RETURN @# $1;
	CREATE OPERATOR @& (RIGHTARG = bigint, FUNCTION = apply_operator);
	CREATE AGGREGATE add_all(bigint) (SFUNC = int8pl, STYPE = bigint, COMBINEFUNC = add_counts);
	CREATE DOMAIN counted AS bigint DEFAULT count_lines(1);
	CREATE VIEW counts AS SELECT @# id FROM lines`

func TestPlanner_GetPlanRefusesOperatorsAndCastsThatUseShardedTables(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	executeSQL(t, conn, "SET search_path = public;"+typeCodeSQL)
	definitions, err := introspect.ReadDefinitions(t.Context(), conn)
	require.NoError(t, err)
	shardMap, planner := createMap(t, listTestTables(), stateNoMove), sqlroute.NewPlanner()
	planner.SetDefinitions(definitions)
	for sql, isRefused := range map[string]bool{
		"SELECT @# id FROM lines": true, "SELECT @& id FROM lines": true, "SELECT apply_operator(1)": true, "TABLE counts": true,
		"SELECT add_all(id) FROM lines": true, "SELECT @% id, @! id, '@#' FROM lines": false,
		"SELECT codes[1]::bigint FROM invoices": true, "SELECT CAST('a' AS code)::bigint": true, "SELECT codes FROM invoices": false,
		"SELECT -codes[1] FROM invoices": true, "SELECT -rate, rate::int FROM currencies": false,
		"UPDATE lines SET total = grade": true, "SELECT grade FROM lines": false, "UPDATE invoices SET total = 1": false,
		`SELECT -U&"\0063odes"[1] FROM U&"\0069nvoices"`: true, `SELECT U&"\0063odes"[1] FROM U&"\0069nvoices"`: false,
		"ALTER TABLE lines ALTER grade TYPE bigint": true, "ALTER TABLE invoices ALTER codes TYPE bigint[] USING codes::bigint[]": true,
		"ALTER TABLE invoices ADD a bigint DEFAULT @# 1": true, "ALTER TABLE invoices ADD a bigint DEFAULT @! 1": true,
		"ALTER TABLE invoices ADD a counted": true, "ALTER TABLE invoices ADD a counted DEFAULT 1": false,
		"ALTER TABLE invoices ALTER total TYPE numeric USING @% total": false, "ALTER TABLE lines ADD a bigint": false,
		"SELECT *, lines.* FROM lines": false, "SELECT count(*) FROM lines": false, "DELETE FROM currencies RETURNING *": false,
		"SELECT 'a'::text * id FROM lines": true, "SELECT 'a'::text OPERATOR(public.*) id FROM lines": true,
		"DROP CAST (code AS bigint)": false,
	} {
		plan, err := planner.GetPlan(shardMap, defaultSearchPath, sql)
		if err == nil && plan.DDL != nil && plan.DDL.Refusal != nil {
			err = plan.DDL.Refusal
		}
		if isRefused {
			require.ErrorContains(t, err, "can run SQL that the router cannot route", sql)
		} else {
			require.NoError(t, err, sql)
		}
	}
}
