package drift_test

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

//go:embed testdata/objects.sql
var objectsSQL string

// shardPair is an old and a new shard.
type shardPair struct {
	t       *testing.T
	servers [2]*postgrestest.Server
	// conns belong to connectors, which are the administrator's.
	connectors        [2]*postgres.Connector
	conns, superusers [2]*pgx.Conn
	options           drift.Options
	cache             *drift.Cache
}

func newShardPair(t *testing.T, oldServer, newServer *postgrestest.Server) *shardPair {
	p := &shardPair{t: t, servers: [2]*postgrestest.Server{oldServer, newServer}, cache: drift.NewCache()}
	p.options.Administrators = []string{oldServer.Credentials.AdministratorUser, postgres.RestrictedRole, "mover"}
	for index, server := range p.servers {
		p.connectors[index], p.conns[index], p.superusers[index] = server.Connector, server.Connect(t), server.Connect(t)
	}
	return p
}

func (p *shardPair) executeSQL(conn *pgx.Conn, scripts ...string) {
	p.t.Helper()
	for _, script := range scripts {
		require.NoError(p.t, conn.PgConn().Exec(p.t.Context(), script).Close(), "%.200s", script)
	}
}

// alterSystem returns when the old server has loaded the result of the clauses.
func (p *shardPair) alterSystem(clauses ...string) {
	for _, clause := range clauses {
		p.executeSQL(p.superusers[0], "ALTER SYSTEM "+clause)
	}
	startTime := time.Now()
	p.executeSQL(p.superusers[0], "SELECT pg_reload_conf()")
	require.Eventually(p.t, func() (isLoaded bool) {
		return p.conns[0].QueryRow(p.t.Context(), "SELECT pg_conf_load_time() > $1", startTime).Scan(&isLoaded) == nil && isLoaded
	}, time.Minute, 5*time.Millisecond)
}

func (p *shardPair) copySchema() {
	schema, err := schemacopy.DumpSchema(p.t.Context(), p.servers[1].Installation, p.connectors[0], p.servers[0].Address,
		postgrestest.Database)
	require.NoError(p.t, err)
	require.NoError(p.t, schemacopy.CreateTables(p.t.Context(), p.connectors[1], p.servers[1].Address, postgrestest.Database, schema))
	for _, statement := range schema.PostData {
		p.executeSQL(p.conns[1], statement.SQL)
	}
}

func (p *shardPair) describeShard(index int) drift.Shard {
	shard, err := p.cache.DescribeShard(p.t.Context(), p.conns[index], []string{"old", "new"}[index], p.options, shardconn.Standbys{})
	require.NoError(p.t, err)
	return shard
}

func (p *shardPair) formatDifferences() (text string) {
	for _, difference := range drift.CompareShards([]drift.Shard{p.describeShard(0)}, []drift.Shard{p.describeShard(1)}) {
		text += fmt.Sprintln(difference)
	}
	return text
}

func (p *shardPair) queryText(conn *pgx.Conn, query string) (text string) {
	require.NoError(p.t, conn.QueryRow(p.t.Context(), query).Scan(&text))
	return text
}

// expectedDifferences has a part of the difference that each statement causes.
var expectedDifferences = map[string]string{
	"ALTER ROLE clerk NOLOGIN":                                                       `definition of role clerk: "LOGIN NOINHERIT`,
	"ALTER ROLE clerk BYPASSRLS":                                                     "definition of role clerk",
	"ALTER ROLE clerk VALID UNTIL '2000-01-01'":                                      "definition of role clerk",
	"ALTER ROLE clerk PASSWORD 'secret'":                                             "verifier of role clerk: present on new, but different",
	"CREATE ROLE added":                                                              "definition of role added: absent on new",
	"REVOKE readers FROM clerk":                                                      "membership in readers of role clerk",
	"GRANT pg_read_all_data TO app":                                                  "membership in pg_read_all_data of role app",
	"ALTER ROLE clerk RESET TimeZone":                                                "setting timezone of role clerk",
	"ALTER ROLE clerk IN DATABASE app SET TimeZone = 'UTC'":                          "setting timezone of role clerk",
	"ALTER ROLE ALL SET work_mem = '9MB'":                                            "setting work_mem of the database",
	"ALTER DATABASE app SET app.rate = 'secret'":                                     "setting app.rate of the database",
	"ALTER DATABASE app CONNECTION LIMIT 50":                                         "connection limit of the database",
	"ALTER DATABASE app OWNER TO app":                                                "privileges for app of the database",
	"REVOKE TEMPORARY ON DATABASE app FROM PUBLIC":                                   "privileges for clerk of the database",
	"REVOKE SET ON PARAMETER log_statement FROM clerk":                               "parameter log_statement",
	"REVOKE EXECUTE ON FUNCTION pg_reload_conf FROM clerk":                           "function pg_catalog.pg_reload_conf()",
	"REVOKE SELECT ON pg_stat_activity FROM PUBLIC":                                  "view pg_catalog.pg_stat_activity",
	"GRANT EXECUTE ON FUNCTION show_limit TO PUBLIC":                                 "function public.show_limit()",
	"REVOKE EXECUTE ON FUNCTION get_rate FROM PUBLIC":                                "privileges for PUBLIC of function public.get_rate()",
	"ALTER FUNCTION get_rate OWNER TO clerk":                                         "owner of function public.get_rate()",
	"REVOKE USAGE ON SCHEMA private FROM readers":                                    "schema private",
	"GRANT CREATE ON SCHEMA public TO clerk":                                         "schema public",
	"REVOKE USAGE ON TYPE state FROM PUBLIC":                                         "type public.state",
	"REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC":                                   "language plpgsql",
	"REVOKE DELETE ON orders FROM app":                                               "privileges for app of table public.orders",
	"REVOKE SELECT (total) ON orders FROM readers":                                   "table column public.orders.total",
	"ALTER DEFAULT PRIVILEGES FOR ROLE app GRANT ALL ON TABLES TO clerk":             "default acl for role app",
	"ALTER VIEW order_view SET (security_invoker)":                                   "view public.order_view",
	"ALTER TABLE orders RESET (toast.autovacuum_enabled)":                            "storage parameters of table public.orders",
	"ALTER TABLE orders ALTER total SET (n_distinct = 1)":                            "storage parameters of table column public.orders.total",
	"ALTER TABLE other_events DISABLE TRIGGER skip":                                  "trigger skip on public.other_events",
	"ALTER SEQUENCE orders_number_seq OWNED BY NONE":                                 "sequence public.orders_number_seq",
	"DROP INDEX by_total":                                                            "index public.by_total",
	"ALTER POLICY own ON orders TO clerk":                                            "policy own on public.orders",
	"COMMENT ON COLUMN orders.total IS NULL":                                         "comment of table column",
	"ALTER STATISTICS by_region SET STATISTICS 5":                                    "statistics object public.by_region",
	"ALTER PUBLICATION feed ADD TABLE notes":                                         "public.notes in publication feed",
	"ALTER PUBLICATION feed SET TABLE orders WHERE (total > 1)":                      "public.orders in publication feed",
	"ALTER PUBLICATION feed SET (publish = 'insert')":                                "definition of publication feed",
	"ALTER EXTENSION unaccent SET SCHEMA private":                                    "definition of extension unaccent",
	"ALTER EVENT TRIGGER ignore_ddl DISABLE":                                         "event trigger ignore_ddl",
	"CREATE OR REPLACE AGGREGATE add_up(int) (sfunc = int4pl, stype = int)":          "aggregate public.add_up",
	"ALTER OPERATOR === (int, int) SET (RESTRICT = eqsel)":                           "operator public.===",
	"ALTER OPERATOR FAMILY own_ops USING hash ADD FUNCTION 1 hashint8(bigint)":       "operator family public.own_ops",
	"DROP CAST (text AS state)":                                                      "cast (pg_catalog.text AS public.state)",
	`DROP COLLATION bytewise; CREATE COLLATION bytewise FROM "POSIX"`:                "collation public.bytewise",
	"DROP CONVERSION own":                                                            "conversion public.own",
	"CREATE LANGUAGE own HANDLER plpgsql_call_handler":                               "language own",
	"DROP ACCESS METHOD own":                                                         "access method own",
	"ALTER TEXT SEARCH DICTIONARY own (stopwords = german)":                          "text search dictionary public.own",
	"ALTER TEXT SEARCH CONFIGURATION own DROP MAPPING FOR word":                      "text search configuration public.own",
	"ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR word WITH unaccent":   "configuration pg_catalog.english",
	"ALTER SERVER remote OPTIONS (SET port '2')":                                     "options of server remote",
	"ALTER USER MAPPING FOR clerk SERVER remote OPTIONS (SET password 'secret')":     "user mapping for clerk",
	"SELECT lo_create(0)":                                                            "large objects of the database",
	"CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false)": "subscription feed",
}

// The new shard has the newest version, so one run compares across versions.
func TestCompare_AcceptsACopyAndFindsEachChange(t *testing.T) {
	t.Parallel()
	newestInstallation := postgrestest.FindInstallation(t)
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		oldServer := postgrestest.StartServer(t)
		p := newShardPair(t, oldServer, oldServer.StartPeer(t, newestInstallation))
		p.executeSQL(p.superusers[0], objectsSQL, "SET app.region = ''; SET app.unused = ''")
		p.alterSystem("SET app.region = 'north'", "SET app.unused = 'x'", "SET pg_trgm.similarity_threshold = 0.1", "SET DateStyle = 'SQL, DMY'")
		p.copySchema()
		require.Empty(t, p.formatDifferences())
		require.Equal(t, "north x 0.1 3", p.queryText(p.servers[1].Connect(t), `SELECT concat_ws(' ', current_setting('app.region'),
			current_setting('app.unused'), public.show_limit(), public.get_rate())`))
		require.Equal(t, "1.5", p.queryText(p.conns[1], "SELECT extversion FROM pg_extension WHERE extname = 'citext'"))
		require.Same(t, p.describeShard(0).Description, p.describeShard(0).Description)

		for statement, expected := range expectedDifferences {
			p.executeSQL(p.conns[0], "BEGIN; SET LOCAL search_path = public;"+statement)
			differences := p.formatDifferences()
			assert.Contains(t, differences, expected, statement)
			assert.NotContains(t, differences, "secret")
			p.executeSQL(p.conns[0], "ROLLBACK")
		}
		p.executeSQL(p.superusers[0], "CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY)",
			"CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1")
		p.alterSystem("SET work_mem = '5MB'")
		require.Empty(t, p.formatDifferences())
		p.alterSystem("SET lock_timeout = '9s'", "RESET app.unused")
		require.Equal(t, "setting app.unused of the database: present on new, but absent on old\n"+
			`setting lock_timeout of the database: "0" on new, but "9s" on old`+"\n", p.formatDifferences())
		p.executeSQL(p.superusers[1], "REFRESH MATERIALIZED VIEW public.base_rates WITH NO DATA")
		require.Contains(t, p.formatDifferences(), `content of materialized view "public"."base_rates": "not populated" on new`)
		p.executeSQL(p.superusers[0], "ALTER EXTENSION citext UPDATE")
		require.Equal(t, oldServer.Installation.MajorVersion == newestInstallation.MajorVersion,
			strings.Contains(p.formatDifferences(), "version of extension citext"))
	})
}
