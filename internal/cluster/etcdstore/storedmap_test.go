package etcdstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore/etcdstoretest"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestStore_UpdateMap_StoresEachChangeOfTheSchema(t *testing.T) {
	t.Parallel()
	store, node := etcdstoretest.StartStore(t)
	reader := openStore(t, node)
	createLayout := func(id int) *shardmap.Layout {
		keys := map[string]keyspace.Key{"a": {Length: id}}
		return &shardmap.Layout{
			ID: id, TableKeys: keys, Lookups: []shardmap.LookupIndex{{Name: "index", TableKeys: map[string]keyspace.Key{"b": {Length: id}}}},
		}
	}
	startMove := func(m *shardmap.Map) {
		m.Move = &shardmap.Move{Target: createLayout(m.Current.ID + 1)}
	}
	updates := []func(*shardmap.Map){
		func(m *shardmap.Map) {
			m.Tables, m.Sequences, m.Current = []catalog.Table{{Name: "a"}}, []shardmap.Sequence{{Name: "ids"}}, createLayout(1)
		},
		startMove,
		func(m *shardmap.Map) { m.Tables[0].Name = "b" },
		func(m *shardmap.Map) { m.Sequences[0].NextValue++ },
		func(m *shardmap.Map) { m.Move.Target.TableKeys["c"] = keyspace.Key{Length: 3} },
		func(m *shardmap.Map) { m.Current.Lookups[0].IsUnique = true },
		func(m *shardmap.Map) { m.Current, m.LastMove, m.Move = m.Move.Target, m.Move, nil },
		startMove,
	}
	expected := shardmap.Map{FormatVersion: shardmap.FormatVersion}
	for index, update := range updates {
		expected.Epoch++
		update(&expected)
		written, err := store.UpdateMap(t.Context(), func(m *shardmap.Map) error { update(m); return nil })
		require.NoError(t, err)
		require.Equal(t, &expected, written, "update %d", index)
		state, err := reader.LoadState(t.Context())
		require.NoError(t, err)
		require.Equal(t, &expected, state.Map, "update %d", index)
	}

	before, err := reader.LoadState(t.Context())
	require.NoError(t, err)
	_, err = store.UpdateMap(t.Context(), incrementLayoutID)
	require.NoError(t, err)
	after, err := reader.LoadState(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, after.Map.LastLayoutID)
	require.Same(t, &before.Map.Tables[0], &after.Map.Tables[0], "an unchanged schema is not decoded again")
}

func TestStore_RefusesAHeaderWithAnotherDefinition(t *testing.T) {
	t.Parallel()
	store, node := etcdstoretest.StartStore(t)
	ctx, client := t.Context(), openClient(t, node)
	addTable := func(m *shardmap.Map) error {
		m.Tables = append(m.Tables, catalog.Table{})
		return nil
	}
	_, err := store.UpdateMap(ctx, addTable)
	require.NoError(t, err)
	firstDefinition, err := client.Get(ctx, definitionKey)
	require.NoError(t, err)
	_, err = store.UpdateMap(ctx, addTable)
	require.NoError(t, err)
	_, err = client.Put(ctx, definitionKey, string(firstDefinition.Kvs[0].Value))
	require.NoError(t, err)

	_, err = store.LoadState(ctx)
	require.ErrorContains(t, err, "does not have the version")
	_, err = store.UpdateMap(ctx, addTable)
	require.ErrorContains(t, err, "does not have the version")
}
