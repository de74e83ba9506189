package attach_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/attach"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

func TestInspector_CreateGroups_ChecksOriginsAndFileAccess(t *testing.T) {
	t.Parallel()
	for _, installation := range []*postgres.Installation{findOldInstallation(t), findNewInstallation(t)} {
		s := startShards(t, installation, attachedDatabase, 1, 2)[0]
		s.executeSQL(grantSQL)
		servers, err := (&attach.Servers{Shards: []string{s.formatDSN()}}).ResolveServerSet()
		require.NoError(t, err)
		connector, err := postgres.NewConnector(s.instances[0].Credentials)
		require.NoError(t, err)
		inspect := func() (warnings string, err error) {
			inspector := attach.NewInspector(connector, attachedDatabase)
			_, err = inspector.CreateGroups(t.Context(), &shardmap.State{Hosts: map[string]*shardmap.Host{"agent": {}}}, 1, servers.Attachments, nil)
			return fmt.Sprint(inspector.GetWarnings()), err
		}
		// The standby can log in once it has replayed the role, which the quorum commit does not wait for.
		s.executeSQL("SET synchronous_commit = remote_apply", "COMMENT ON ROLE mover IS 'replayed'")
		warnings, err := inspect()
		require.NoError(t, err)
		require.Contains(t, warnings, "pg_read_server_files")
		s.executeSQL("GRANT pg_read_server_files TO mover; GRANT EXECUTE ON FUNCTION pg_read_file(text, bigint, bigint, " +
			"boolean), pg_stat_file(text, boolean) TO mover")
		warnings, err = inspect()
		require.NoError(t, err)
		require.NotContains(t, warnings, "pg_read_server_files")

		standby, setting := s.instances[1], "max_replication_slots"
		if installation.MajorVersion >= 18 {
			setting = "max_active_replication_origins"
		}
		executeSQL(t, openConnection(t, s.formatSuperuserDSN(1)), "ALTER SYSTEM SET "+setting+" = 9")
		require.NoError(t, standby.Kill())
		postmaster, err := standby.Start()
		require.NoError(t, err)
		require.NoError(t, standby.WaitUntilReady(t.Context(), postmaster))
		_, err = inspect()
		require.ErrorContains(t, err, "server "+standby.Address+" can track 9 replication origins, and a move needs 10")
	}
}
