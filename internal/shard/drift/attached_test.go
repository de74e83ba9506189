package drift_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// attachServers makes the role mover, which is no superuser, the administrator of both shards.
func (p *shardPair) attachServers() {
	p.options.LoginRoles = []auth.Role{{Name: "web", Password: "web"}}
	for index, server := range p.servers {
		p.executeSQL(p.superusers[index], `CREATE ROLE web LOGIN PASSWORD 'web'; CREATE ROLE mover LOGIN PASSWORD 'mover' IN ROLE web;
			CREATE ROLE readers; CREATE ROLE analyst LOGIN IN ROLE readers; ALTER DATABASE app OWNER TO web`)
		login := &auth.Login{Role: auth.Role{Name: "mover", Password: "mover"}, SSLMode: auth.SSLModeRequire}
		p.connectors[index] = server.Connector.WithLogin(login)
		p.conns[index] = p.openSession(p.connectors[index].BuildConfig(server.Address, postgrestest.Database))
	}
}

func (p *shardPair) openSession(connConfig *pgx.ConnConfig) *pgx.Conn {
	conn, err := pgx.ConnectConfig(p.t.Context(), connConfig)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = conn.PgConn().Conn().Close() })
	return conn
}

func TestCompare_NeedsNoSuperuser(t *testing.T) {
	t.Parallel()
	newestInstallation := postgrestest.FindInstallation(t)
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		oldServer := postgrestest.StartServer(t)
		p := newShardPair(t, oldServer, oldServer.StartPeer(t, newestInstallation))
		p.attachServers()
		p.executeSQL(p.superusers[0], `CREATE ROLE monitoring LOGIN IN ROLE pg_monitor; ALTER ROLE monitoring SET lock_timeout = 1;
			ALTER ROLE web SET TimeZone = 'Asia/Tokyo'; ALTER ROLE web IN DATABASE app SET search_path = "My schema", public;
			ALTER ROLE ALL SET statement_timeout = '50s'; ALTER ROLE analyst SET row_security = off; ALTER DATABASE app SET app.rate = 1;
			SET ROLE web; CREATE TABLE public.orders (region text DEFAULT current_setting('app.region')); GRANT SELECT ON public.orders TO readers;
			RESET ROLE; SET app.region = ''; SET app.currency = ''`)
		p.copySchema()
		require.Equal(t, `setting row_security of role analyst: absent on new, but "off" on old`+
			"\nsetting app.rate of the database: absent on new, but present on old\n", p.formatDifferences())
		p.executeSQL(p.superusers[1], "ALTER ROLE analyst IN DATABASE app SET row_security = off; ALTER ROLE ALL SET app.rate = 1")
		require.Empty(t, p.formatDifferences())
		connConfig := p.conns[1].Config()
		connConfig.User, connConfig.Password, connConfig.RuntimeParams = "web", "web", nil
		require.Equal(t, `Asia/Tokyo "My schema", public 50s`, p.queryText(p.openSession(connConfig),
			"SELECT concat_ws(' ', current_setting('TimeZone'), current_setting('search_path'), current_setting('statement_timeout'))"))

		require.Empty(t, p.describeShard(0).HiddenSettingNames)
		p.alterSystem("SET app.region = 'north'", "SET app.currency = 'EUR'", "SET lock_timeout = '9s'")
		p.executeSQL(p.superusers[0], "ALTER ROLE mover SET lock_timeout = 0")
		require.Equal(t, []string{"app.region", "lock_timeout"}, p.describeShard(0).HiddenSettingNames)
		p.options.SettingNames = []string{"app.currency", "app.unset"}
		require.Equal(t, []string{"app.currency", "app.region", "lock_timeout"}, p.describeShard(0).HiddenSettingNames)

		p.options.SettingNames = nil
		p.executeSQL(p.superusers[0], "GRANT EXECUTE ON FUNCTION pg_show_all_file_settings TO mover")
		p.executeSQL(p.superusers[1], "ALTER ROLE web PASSWORD 'other'; DROP ROLE analyst")
		require.Empty(t, p.describeShard(0).HiddenSettingNames)
		for _, expected := range []string{"app.currency", `"0" on new, but "9s" on old`, `role web: "rejected" on new`, "role analyst: absent"} {
			require.Contains(t, p.formatDifferences(), expected)
		}
	})
}
