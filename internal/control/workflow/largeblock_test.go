package workflow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Each table has one heap block, whose out-of-line values exceed the size of a chunk.
func TestWorkflow_ResumesTheCopyOfALargeBlock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE attachments (customer_id bigint, tenant_id bigint, id integer PRIMARY KEY, content text);
		CREATE TABLE archive (LIKE attachments)`)
	f.writeHotRows(`INSERT INTO attachments SELECT :customer, :tenant, id, repeat(md5(id::text), 32000) FROM generate_series(1, 40) AS id`)
	f.setThrottle(shardmap.Throttle{MinRate: 500_000, MaxRate: 500_000})
	f.startMove()
	f.waitUntil("the streams are open", f.isCopying)
	source, destination := f.layouts[0][0], f.conns[f.findHotDestination()]
	const partialQuery = "SELECT source FROM pgrekey.copy_progress WHERE lower(blocks) < 0 AND byte_count > 0"
	f.waitForRowCount(destination, partialQuery, 1)
	f.stopAgent[source]()
	f.writeHotRows("DELETE FROM attachments WHERE id IN (1, 39); UPDATE attachments SET id = -id WHERE id IN (2, 40)")
	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.startAgent(source)
	f.runRequest(shardmap.CommandVerify, 0)
	require.EqualValues(t, 1, f.readGeneration(source), "the copy started over")
	require.Empty(t, f.queryTexts(destination, partialQuery))

	f.writeHotRows("INSERT INTO archive TABLE attachments")
	f.resynchronizeRows()
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}
