package fence_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
)

const codeInsufficientPrivilege = "42501"

func (s *shard) queryNames(query string) []string {
	s.t.Helper()
	rows, _ := s.conn.Query(s.t.Context(), query)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(s.t, err)
	return names
}

func TestProtection_RefusesPredefinedRoles(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	require.NoError(t, fence.CreateDuplicateTable(t.Context(), s.conn))
	s.requireCode("", s.conn, `INSERT INTO pgrekey.parked_duplicate VALUES (1, 'invoices', '{}');
		CREATE ROLE reader IN ROLE pg_read_all_data; CREATE ROLE writer BYPASSRLS IN ROLE pg_read_all_data, pg_write_all_data`)
	tableNames := s.queryNames("SELECT oid::regclass::text FROM pg_class WHERE relnamespace = 'pgrekey'::regnamespace AND relkind = 'r'")
	require.Contains(t, tableNames, "pgrekey.approved_script")
	for _, tableName := range tableNames {
		s.requireCode(codeInsufficientPrivilege, s.conn, "SET LOCAL ROLE writer; DELETE FROM "+tableName)
		s.requireCode(codeInsufficientPrivilege, s.conn,
			"SET LOCAL session_replication_role = replica; SET LOCAL ROLE writer; INSERT INTO "+tableName+" DEFAULT VALUES")
	}
	s.requireCode("", s.conn, "SET ROLE reader; SET row_security = off; TABLE pgrekey.range_state; SET row_security = on")
	require.Empty(t, s.queryNames("SELECT table_name FROM pgrekey.parked_duplicate"))
}

func TestProtection_RefusesTagsWithoutProof(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	secret, err := routerproof.RegisterSecret(t.Context(), s.conn, "cluster key", "shard")
	require.NoError(t, err)
	processID := s.conn.PgConn().PID()
	const recordFormat = "SET LOCAL ROLE pg_monitor; SELECT pgrekey.record_authorized_commit(%s, 0, '{0,1}', 15, 1, false)"
	for _, proof := range []string{
		"NULL", "'" + routerproof.ComputeProof(secret, routerproof.PurposeCommit, processID+1) + "'",
		"'" + routerproof.ComputeProof(secret, routerproof.PurposeRowMove, processID) + "'",
	} {
		s.requireCode(codeInsufficientPrivilege, s.conn, fmt.Sprintf(recordFormat, proof))
	}
	s.requireCode("", s.conn, fmt.Sprintf(recordFormat, "'"+routerproof.ComputeProof(secret, routerproof.PurposeCommit, processID)+"'"))
}

func TestProtection_UpgradeRevokesEarlierGrants(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	const grantsQuery = `SELECT concat_ws(' ', name, grantee::regrole, privilege_type) FROM (
			SELECT relname, relacl, relowner FROM pg_class WHERE relnamespace = 'pgrekey'::regnamespace
			UNION ALL SELECT nspname, nspacl, nspowner FROM pg_namespace WHERE nspname = 'pgrekey'
			UNION ALL SELECT proname, proacl, proowner FROM pg_proc
			WHERE pronamespace = 'pgrekey'::regnamespace AND prosecdef AND NOT has_function_privilege('public', oid, 'EXECUTE')
		) AS object (name, acl, owner_oid), aclexplode(acl) WHERE grantee <> owner_oid ORDER BY 1`
	expected := s.queryNames(grantsQuery)
	s.requireCode("", s.conn, `CREATE ROLE web; GRANT CREATE ON SCHEMA pgrekey TO web; GRANT ALL ON ALL FUNCTIONS IN SCHEMA pgrekey TO web;
		GRANT ALL ON ALL TABLES IN SCHEMA pgrekey TO web, PUBLIC; GRANT ALL ON ALL SEQUENCES IN SCHEMA pgrekey TO web WITH GRANT OPTION;
		UPDATE pgrekey.shard_state SET format_version = 1`)
	require.NoError(t, fence.UpgradeSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	require.Equal(t, expected, s.queryNames(grantsQuery))
}

func TestProtection_KeepsNotificationsOfAnotherLogin(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	s.requireCode("", s.conn, `CREATE ROLE sender; CREATE ROLE stranger;
		INSERT INTO pgrekey.queued_notification (transaction_id, channel, payload, sender_name) VALUES ('7', 'changes', '', 'sender')`)
	for _, step := range []struct {
		role             string
		expectedRowCount int
	}{{"stranger", 1}, {"sender", 0}} {
		s.requireCode("", s.conn, "SET SESSION AUTHORIZATION "+step.role+"; SELECT pgrekey.send_notifications('7', '{}'); RESET SESSION AUTHORIZATION")
		var rowCount int
		require.NoError(t, s.conn.QueryRow(t.Context(), "SELECT count(*) FROM pgrekey.queued_notification").Scan(&rowCount))
		require.Equal(t, step.expectedRowCount, rowCount, step.role)
	}
}
