package e2e_test

import (
	"crypto/md5"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// documentSchema has the table that scenarios write by hand. No index covers its shard keys.
const documentSchema = `
CREATE TABLE documents (
    id bigserial PRIMARY KEY,
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    total bigint NOT NULL DEFAULT 0,
    body text NOT NULL DEFAULT ''
);`

const (
	insertDocumentSQL    = "INSERT INTO documents (customer_id, tenant_id, account_id, body) VALUES ($1, $2, $3, $4) RETURNING id"
	documentCondition    = " WHERE id = $1 AND customer_id = $2 AND tenant_id = $3 AND account_id = $4"
	incrementDocumentSQL = "UPDATE documents SET total = total + 1" + documentCondition + " RETURNING total"
	selectTotalSQL       = "SELECT total FROM documents" + documentCondition

	// spreadDocumentCount is a number of tenants that has rows on every shard and in each half of the ranges.
	spreadDocumentCount = 24
)

// document is one row of documents.
type document struct {
	ID, CustomerID, TenantID, AccountID, Total int64
	BodyMD5                                    string
}

// newDocument returns a row whose customer, tenant and account are all owner.
func newDocument(owner int64, body string) document {
	sum := md5.Sum([]byte(body))
	return document{CustomerID: owner, TenantID: owner, AccountID: owner, BodyMD5: hex.EncodeToString(sum[:])}
}

// listKeyArguments returns the arguments of documentCondition.
func (d document) listKeyArguments() []any { return []any{d.ID, d.CustomerID, d.TenantID, d.AccountID} }

// recordInsert requires that the id of row is new.
func (f *fixture) recordInsert(row document) {
	f.t.Helper()
	require.NotContains(f.t, f.documents, row.ID, "id %d was issued twice", row.ID)
	f.documents[row.ID] = row
}

func (f *fixture) insertDocument(conn *pgx.Conn, owner int64, body string) int64 {
	f.t.Helper()
	row := newDocument(owner, body)
	require.NoError(f.t, conn.QueryRow(f.ctx, insertDocumentSQL, owner, owner, owner, body).Scan(&row.ID))
	f.recordInsert(row)
	return row.ID
}

// insertDocuments inserts one row for each of spreadDocumentCount owners, and returns their ids.
func (f *fixture) insertDocuments(conn *pgx.Conn) (ids []int64) {
	f.t.Helper()
	for owner := range int64(spreadDocumentCount) {
		ids = append(ids, f.insertDocument(conn, owner+1, "body"))
	}
	return ids
}

func (f *fixture) recordIncrements(id, incrementCount int64) {
	row := f.documents[id]
	row.Total += incrementCount
	f.documents[id] = row
}

func (f *fixture) incrementDocument(conn *pgx.Conn, id int64) {
	f.t.Helper()
	f.recordIncrements(id, 1)
	f.requireTotal(conn, incrementDocumentSQL, id)
}

// requireTotal requires that sql returns the recorded total of id, once.
func (f *fixture) requireTotal(conn *pgx.Conn, sql string, id int64) {
	f.t.Helper()
	row := f.documents[id]
	require.Equal(f.t, []int64{row.Total}, queryColumn[int64](f, []*pgx.Conn{conn}, sql, row.listKeyArguments()...), "%s for %+v", sql, row)
}

func (f *fixture) listExpectedDocuments() []document { return slices.Collect(maps.Values(f.documents)) }

// readDocuments reads the rows of layout without a router.
func (f *fixture) readDocuments(layout string) (documents []document) {
	f.t.Helper()
	for _, conn := range f.connectPrimaries(layout) {
		rows, _ := conn.Query(f.ctx, "SELECT id, customer_id, tenant_id, account_id, total, md5(body) FROM public.documents ORDER BY id")
		shardDocuments, err := pgx.CollectRows(rows, pgx.RowToStructByPos[document])
		require.NoError(f.t, err)
		require.NoError(f.t, conn.Close(f.ctx))
		documents = append(documents, shardDocuments...)
	}
	return documents
}

// partitionByOwner splits ids into the rows that the old layout serves and those that
// the new one serves. The server's start time identifies the shard that answers.
func (f *fixture) partitionByOwner(conn *pgx.Conn, ids []int64) (unmovedIDs, movedIDs []int64) {
	f.t.Helper()
	targetStartTimes := queryColumn[time.Time](f, f.connectPrimaries(tempcluster.LayoutTarget), "SELECT pg_postmaster_start_time()")
	for _, id := range ids {
		var startTime time.Time
		err := conn.QueryRow(f.ctx, "SELECT pg_postmaster_start_time() FROM documents"+documentCondition,
			f.documents[id].listKeyArguments()...).Scan(&startTime)
		require.NoError(f.t, err)
		if slices.ContainsFunc(targetStartTimes, startTime.Equal) {
			movedIDs = append(movedIDs, id)
		} else {
			unmovedIDs = append(unmovedIDs, id)
		}
	}
	return unmovedIDs, movedIDs
}
