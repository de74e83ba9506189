package sequence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

func TestCluster_SkipStoredValues(t *testing.T) {
	t.Parallel()
	c := createCluster(t, postgrestest.StartServers(t, 1)[0], [3]string{"START 1", "START 100001", "START 200001"})
	for _, client := range c.clients {
		executeSQL(t, client, "CREATE TABLE public.orders (id bigint PRIMARY KEY DEFAULT nextval('ids'))")
	}
	for shardIndex, end := range []int64{100001, 200001} {
		require.NoError(t, sequence.RecordIntervalEnds(t.Context(), c.admins[shardIndex], map[string]int64{"public.ids": end}))
	}
	drawAll := func() []int64 { return []int64{c.drawValues(0, 1), c.drawValues(1, 1), c.drawValues(2, 1)} }
	executeSQL(t, c.clients[0], "INSERT INTO public.orders VALUES (150000), (9223372036854775807)")
	executeSQL(t, c.clients[2], "INSERT INTO public.orders VALUES (50)")
	require.NoError(t, c.SkipStoredValues(t.Context(), oldShards))
	require.Equal(t, []int64{51, 150001, 200001}, drawAll())

	// A supplied value advances no shard into the interval of another.
	for _, client := range c.clients[:len(oldShards)] {
		executeSQL(t, client, `SELECT pgrekey.skip_supplied_values('public.orders', 'id', '[["60"], ["200010"]]', 100)`)
	}
	require.Equal(t, []int64{61, 150002, 200011}, drawAll())
	_, err := c.clients[0].Exec(t.Context(), `SELECT pgrekey.skip_supplied_values('public.orders', 'id', '[["99999"]]', 100)`)
	require.ErrorContains(t, err, "0A000")

	executeSQL(t, c.clients[1], "INSERT INTO public.orders VALUES (900000)")
	_, err = c.PrepareCut(t.Context(), oldShards, newShards)
	require.NoError(t, err)
	require.Greater(t, c.drawValues(len(oldShards), 1), int64(900000))
}
