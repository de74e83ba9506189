package fence_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestRefusal_IsNotCaughtByAnEnclosingBlock(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	require.NoError(t, s.freezeRanges(11))
	for statement, expectedCode := range map[string]string{
		updateFirstRow:                  fence.CodeFrozen,
		"TRUNCATE public.invoices":      fence.CodeRefusedStatement,
		"DELETE FROM public.currencies": fence.CodeRefusedStatement,
		fmt.Sprintf("INSERT INTO public.invoices VALUES (9, %d, %d)", s.customerIDs[1], s.tenantIDs[1]): fence.CodeMisplacedRow,
	} {
		s.requireCode(expectedCode, s.conn, statement)
		_, err := s.conn.Exec(t.Context(), "DO $$ BEGIN "+statement+"; EXCEPTION WHEN OTHERS THEN END $$")
		var serverError *pgconn.PgError
		require.ErrorAs(t, err, &serverError, statement)
		code, _ := fence.DecodeRefusal(serverError.ConstraintName)
		require.Equal(t, expectedCode, code, statement)
	}
}
