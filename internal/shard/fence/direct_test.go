package fence_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestDirectClient_IsFencedAlsoAsAReplica(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	s.requireCode("", s.conn, "CREATE ROLE loader SUPERUSER")
	loader := s.server.Connect(t)
	s.requireCode("", loader, "SET SESSION AUTHORIZATION loader; SET pgrekey.is_routed = off; SET session_replication_role = replica")
	s.requireCode(fence.CodeRefusedStatement, loader, "TRUNCATE public.invoices")
	s.requireCode(fence.CodeRefusedStatement, loader, "INSERT INTO public.currencies VALUES ('EUR')")
	s.requireCode(fence.CodeMisplacedRow, loader, "BEGIN; "+updateFirstRow+
		fmt.Sprintf("; INSERT INTO public.invoices VALUES (9, %d, %d)", s.customerIDs[1], s.tenantIDs[1]))
	s.requireCode("", loader, "ROLLBACK; BEGIN; "+updateFirstRow)
	writers, err := fence.ListDirectWriters(t.Context(), s.conn, 0)
	require.NoError(t, err)
	require.Len(t, writers, 1, "the open transaction")

	s.requireCode("", loader, "COMMIT")
	require.NoError(t, s.freezeRanges(11))
	s.requireCode(fence.CodeRefusedStatement, loader, updateFirstRow)
	s.requireCode("", loader, "RESET SESSION AUTHORIZATION")
	s.requireCode(fence.CodeRefusedStatement, loader, updateFirstRow)
	s.requireCode("", loader, "SET pgrekey.is_routed = on; "+updateFirstRow)
}
