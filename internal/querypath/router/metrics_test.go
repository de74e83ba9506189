package router_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_CountsACommitAsAWriteInBothProtocols(t *testing.T) {
	t.Parallel()
	endpoint := monitoring.NewEndpoint("router")
	conn := startCluster(t, 1, 0, router.Options{Monitoring: endpoint}).openConnection()
	executeSQL(t, conn, "BEGIN")
	executeSQL(t, conn, "COMMIT")
	executeSQL(t, conn, "BEGIN")
	require.NoError(t, conn.PgConn().ExecParams(t.Context(), "COMMIT", nil, nil, nil, nil).Read().Err)

	response := httptest.NewRecorder()
	endpoint.BuildHandler().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	require.Regexp(t, `pgrekey_router_request_duration_seconds_count\{kind="write"[^}]*\} 2\n`, response.Body.String())
	require.Regexp(t, `pgrekey_router_request_duration_seconds_count\{kind="other"[^}]*\} 2\n`, response.Body.String())
}
