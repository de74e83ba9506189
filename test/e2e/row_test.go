package e2e_test

import (
	"crypto/rand"
	"encoding/base64"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// generateLargeBody returns 100 kB that PostgreSQL stores out of line.
func generateLargeBody() string {
	content := make([]byte, 75_000)
	_, _ = rand.Read(content)
	return base64.StdEncoding.EncodeToString(content)
}

func (f *fixture) changeNewKey(conn *pgx.Conn, id, tenantID, accountID int64) {
	f.t.Helper()
	row := f.documents[id]
	sql := "UPDATE documents SET tenant_id = $5, account_id = $6" + documentCondition
	require.EqualValues(f.t, 1, f.executeSQL(conn, sql, append(row.listKeyArguments(), tenantID, accountID)...))
	row.TenantID, row.AccountID = tenantID, accountID
	f.documents[id] = row
}

func TestRows_UnchangedToastedValuesSurviveUpdates(t *testing.T) {
	const rowCount = 12
	f := startLoadedFixture(t)
	conn := f.connectRouter(0)
	var ids []int64
	for owner := range int64(rowCount) {
		ids = append(ids, f.insertDocument(conn, owner, generateLargeBody()))
	}
	updateTotals := func() {
		for index, id := range ids {
			f.incrementDocument(conn, id)
			f.executeSQL(conn, "BEGIN")
			f.incrementDocument(conn, f.insertDocument(conn, int64(index), generateLargeBody()))
			f.executeSQL(conn, "COMMIT")
		}
	}
	// An ordinary tenant is on one shard, so only a change of tenant_id reaches another target.
	changeKeys := func() {
		for _, id := range ids {
			row := f.documents[id]
			f.changeNewKey(conn, id, row.TenantID, row.AccountID+rowCount)
			f.changeNewKey(conn, id, row.TenantID+rowCount, row.AccountID)
		}
	}

	// While the move is paused the changes go to the inbox, and afterwards to the tables.
	f.runScript("start; pause")
	f.waitUntil("the move has reached the copy", func() bool { return f.getMoveStatus().Phase == "copying" })
	f.waitForDuration(soakDuration)
	updateTotals()
	changeKeys()
	f.runScript("resume")
	f.waitUntilStreaming()
	f.runScript("verify")
	firstTarget := f.connectPrimaries(tempcluster.LayoutTarget)[:1]
	const idQuery = "SELECT id FROM public.documents WHERE id = ANY ($1) ORDER BY id"
	idsBefore := queryColumn[int64](f, firstTarget, idQuery, ids)
	updateTotals()
	changeKeys()
	f.runScript("cutover")
	require.NotEqual(t, idsBefore, queryColumn[int64](f, firstTarget, idQuery, ids), "no row went to another target")
	updateTotals()
	f.requireMatchAfterCutoverAndAbort()
}

func TestRows_SequencesNeverIssueAValueTwice(t *testing.T) {
	f := startLoadedFixture(t)
	conn := f.connectRouter(0)
	f.insertDocuments(conn) // Each call requires new ids, as the checker does for the load's inserts.
	for _, script := range []string{"start", "start --wait", "verify; cutover --percent 50", "cutover", "rollback", "cutover"} {
		f.runScript(script)
		f.insertDocuments(conn)
	}
	f.requireMatchAfterCutoverAndAbort()
	f.startLoad()
	f.insertDocuments(conn)
	for _, script := range []string{"run", "retire --yes"} {
		f.runScript(script)
		f.insertDocuments(conn)
	}
	f.requireMatch(tempcluster.LayoutCurrent, newShardCount)
}

func TestVerify_NamesEachCorruptedFollowerRow(t *testing.T) {
	// The id is distinctive, so that finding it in the output is not a coincidence.
	const id, extraID, owner = -987654321, -987654322, 5
	f := startLoadedFixture(t)
	conn := f.connectRouter(0)
	row := newDocument(owner, "abc")
	row.ID, row.Total = id, 525
	const insertRow = "INSERT INTO public.documents (id, customer_id, tenant_id, account_id, total, body) VALUES ($1, 5, 5, 5, 525, 'abc')"
	const deleteRow = "DELETE FROM public.documents WHERE id = $1"
	const negateTotal = "UPDATE public.documents SET total = -total WHERE id = $1"
	f.executeSQL(conn, insertRow, id)
	f.recordInsert(row)
	f.runScript("start --wait; verify")

	requireRefusals := func(layout string, scripts ...string) {
		follower := slices.DeleteFunc(f.connectPrimaries(layout), func(primary *pgx.Conn) bool {
			return len(queryColumn[int64](f, []*pgx.Conn{primary}, "SELECT id FROM public.documents WHERE id = $1", id)) == 0
		})
		movedRangeCount := f.getMoveStatus().MovedRangeCount
		for _, corruption := range []struct {
			id          int64
			sql, repair string
		}{
			{id, "UPDATE public.documents SET body = 'abd' WHERE id = $1", "UPDATE public.documents SET body = 'abc' WHERE id = $1"},
			{id, negateTotal, negateTotal},
			{id, deleteRow, insertRow},
			{extraID, insertRow, deleteRow},
		} {
			require.EqualValues(t, 1, f.corruptShards(follower, corruption.sql, corruption.id))
			for _, script := range scripts {
				require.ErrorContains(t, f.tryScript(script), formatInteger(corruption.id), "%s after %s", script, corruption.sql)
			}
			status := f.getMoveStatus()
			require.Equal(t, tempcluster.PhaseStreaming, status.Phase)
			require.Equal(t, movedRangeCount, status.MovedRangeCount)
			require.False(t, status.IsVerified)
			require.EqualValues(t, 1, f.corruptShards(follower, corruption.repair, corruption.id))
			f.runScript("verify")
		}
	}
	requireRefusals(tempcluster.LayoutTarget, "verify", "cutover")
	f.runScript("cutover")
	requireRefusals(tempcluster.LayoutCurrent, "retire --yes")
	f.requireMatchAfterCutoverAndAbort()
}
