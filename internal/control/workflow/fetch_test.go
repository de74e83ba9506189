package workflow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestWorkflow_BoundsTheReplyWithMissingRows(t *testing.T) {
	t.Parallel()
	const largeRowCount = 12
	f := newFixture(t, `CREATE TABLE files (id integer PRIMARY KEY, customer_id integer NOT NULL, tenant_id integer NOT NULL, total integer, body text)`)
	f.writeHotRows(`INSERT INTO files SELECT id, :customer, :tenant, 0, repeat(md5(id::text), CASE WHEN id > 12 THEN 8000 ELSE 100000 END)
		FROM generate_series(1, 60) AS id`)
	f.startMove()
	f.waitUntilStreaming()

	schema, err := change.NewSchema(f.getMap(), f.layouts[0][0])
	require.NoError(t, err)
	request := &shufflepb.FetchRowsRequest{Source: schema.Shard}
	for id := range byte(largeRowCount) {
		missing := change.Change{Kind: change.KindUpdate, Values: make([]change.Value, 5)}
		for columnIndex, value := range []int64{int64(id) + 1, f.findCustomer(0), hotTenantID} {
			missing.Values[columnIndex] = change.Value{Data: []byte{0, 0, byte(value >> 8), byte(value)}, IsPresent: true}
		}
		request.Changes = append(request.Changes, missing.Encode())
	}
	response, err := shuffle.CallAgent(t.Context(), f.workflow.Shuffle, schema.Shard, shufflepb.ShuffleClient.FetchRows, request)
	require.NoError(t, err)
	require.NotEmpty(t, response.GetChanges()[0])
	require.Less(t, len(response.GetChanges()), largeRowCount)

	// The small rows raise the size of the applier's requests, so that one names all large rows.
	f.changeWithoutStream(f.findHotDestination(), "DELETE FROM files")
	f.writeHotRows("UPDATE files SET total = 1 WHERE id > 12")
	f.waitForRowCount(f.conns[f.findHotDestination()], "SELECT id::text FROM files", 60-largeRowCount)
	f.writeHotRows("UPDATE files SET total = 1 WHERE id <= 12")
	f.runRequest(shardmap.CommandVerify, 0)
}
