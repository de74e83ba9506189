package preflight_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

func TestCheckFirstLayout_RefusesOnlyWrongAnswersAndLosses(t *testing.T) {
	t.Parallel()
	const (
		usersSQL = `CREATE TABLE users (id serial PRIMARY KEY, token uuid UNIQUE DEFAULT gen_random_uuid(),
			tenant_id int, account_id int, email text, during int4range);`
		uniqueSQL     = "CREATE UNIQUE INDEX by_email ON users (email);"
		foreignKeySQL = "CREATE TABLE posts (tenant_id int, user_id int CONSTRAINT author REFERENCES users);"
		triggerSQL    = `CREATE TABLE totals (user_count int);
			CREATE FUNCTION count_user() RETURNS trigger LANGUAGE plpgsql AS
				'BEGIN UPDATE totals SET user_count = user_count + 1; RETURN NEW; END';
			CREATE TRIGGER count_user AFTER INSERT ON users FOR EACH ROW EXECUTE FUNCTION count_user();`
		unloggedSQL = "CREATE UNLOGGED TABLE tokens (tenant_id int);"
	)
	formatTrigger := func(statements string) string {
		return `CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE command text; query CONSTANT text := 'SELECT 1';
			BEGIN ` + statements + `; RETURN NEW; END $$; CREATE TRIGGER run AFTER INSERT ON users FOR EACH ROW EXECUTE FUNCTION run()`
	}
	named := preflight.Assumptions{Unique: []string{"by_email"}, Colocated: []string{"author", "count_user"}}
	conn := postgrestest.StartServer(t).Connect(t)
	for name, test := range map[string]struct {
		sql                      string
		shardCount, replicaCount int
		assumed                  preflight.Assumptions
		expectedError            string
	}{
		"unique": {sql: uniqueSQL, shardCount: 2, expectedError: "--assume-unique by_email"},
		"exclusion": {
			sql: "ALTER TABLE users ADD EXCLUDE USING gist (during WITH &&)", shardCount: 2, expectedError: "exclusion constraint",
		},
		"deferrable":  {sql: "ALTER TABLE users ADD rank serial UNIQUE DEFERRABLE", shardCount: 2, expectedError: "users_rank_key"},
		"foreign key": {sql: foreignKeySQL, shardCount: 2, expectedError: "--assume-colocated author"},
		"trigger":     {sql: triggerSQL, shardCount: 2, expectedError: "--assume-colocated count_user"},
		"unlogged":    {sql: unloggedSQL, shardCount: 1, replicaCount: 3, expectedError: "is unlogged"},
		"inheritance": {
			sql:        "CREATE TABLE base (note text); CREATE TABLE derived (tenant_id int) INHERITS (base)",
			shardCount: 2, expectedError: "inherits from",
		},
		"command of a row": {sql: formatTrigger("EXECUTE NEW.email"), shardCount: 1, expectedError: "--assume-colocated run"},
		"command of a variable": {
			sql: formatTrigger("command := NEW.email || ' = 1'; EXECUTE lower(command)"), shardCount: 1, expectedError: "computed command",
		},
		"assumed command": {
			sql: formatTrigger("EXECUTE NEW.email"), shardCount: 1, assumed: preflight.Assumptions{Colocated: []string{"run"}},
		},
		"constant commands": {
			sql: formatTrigger("EXECUTE 'SELECT ' || NEW.id; command := format('SELECT %s', 1); EXECUTE command; EXECUTE query"), shardCount: 1,
		},
		"unknown name":              {shardCount: 1, assumed: named, expectedError: "names nothing"},
		"assumed":                   {sql: uniqueSQL + foreignKeySQL + triggerSQL, shardCount: 2, assumed: named},
		"one shard":                 {sql: uniqueSQL + foreignKeySQL + triggerSQL, shardCount: 1},
		"unsplit tenants":           {sql: "CREATE UNIQUE INDEX ON users (tenant_id, email)", shardCount: 3},
		"unlogged without standbys": {sql: unloggedSQL, shardCount: 2, replicaCount: 1},
		"obstacles of a move":       {sql: "CREATE TABLE admins (source regclass) INHERITS (users)", shardCount: 2, replicaCount: 3},
	} {
		_, err := conn.Exec(t.Context(), "ROLLBACK; BEGIN; SET LOCAL search_path = public;"+usersSQL+test.sql)
		require.NoError(t, err, name)
		tables, err := introspect.ReadTables(t.Context(), conn, nil)
		require.NoError(t, err, name)
		layout, err := placement.CreateUniformLayout(1, test.shardCount, []string{"tenant_id", "account_id"}, tables)
		require.NoError(t, err, name)
		err = preflight.CheckFirstLayout(t.Context(), conn, &shardmap.Map{Tables: tables, Current: layout}, test.replicaCount, test.assumed)
		if test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}
