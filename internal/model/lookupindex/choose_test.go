package lookupindex_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func listTables() []catalog.Table {
	columns := []catalog.Column{{Name: "id", KeyType: keyspace.TypeInteger, HasUniqueDefault: true}, {Name: "ratio", TypeName: "real"}}
	for _, name := range []string{"customer_id", "tenant_id", "region"} {
		columns = append(columns, catalog.Column{Name: name, KeyType: keyspace.TypeInteger})
	}
	return []catalog.Table{
		{Schema: "public", Name: "a", Columns: columns, IsPartitioned: true},
		{Schema: "public", Name: "a_part", Columns: columns, Root: `"public"."a"`},
		{Schema: "public", Name: "b", Columns: columns},
		{Schema: "public", Name: "currencies", Columns: columns, IsReference: true},
	}
}

func createLayout(t *testing.T, shardCount int, keyColumns ...string) *shardmap.Layout {
	layout, err := placement.CreateUniformLayout(1, shardCount, keyColumns, listTables())
	require.NoError(t, err)
	return layout
}

func TestChooseIndexes_IndexesWhatWouldFanOut(t *testing.T) {
	t.Parallel()
	byCustomer, byTenant := createLayout(t, 2, "customer_id"), createLayout(t, 2, "tenant_id")
	byTenant.Lookups, _ = lookupindex.ChooseIndexes(listTables(), byCustomer, byTenant, lookupindex.Request{})
	for name, test := range map[string]struct {
		current, target *shardmap.Layout
		request         lookupindex.Request
		// expected has the name, the table count and IsUnique of each index.
		expected []string
	}{
		"another key":             {byCustomer, byTenant, lookupindex.Request{}, []string{"customer_id 3 false"}},
		"a split":                 {byCustomer, createLayout(t, 4, "customer_id"), lookupindex.Request{}, nil},
		"the old key comes first": {byCustomer, createLayout(t, 4, "customer_id", "tenant_id"), lookupindex.Request{}, nil},
		"the old key comes second": {byCustomer, createLayout(t, 4, "tenant_id", "customer_id"), lookupindex.Request{},
			[]string{"customer_id 3 false"}},
		"one shard": {byCustomer, createLayout(t, 1, "tenant_id"), lookupindex.Request{}, nil},
		"a second move": {byTenant, createLayout(t, 4, "region"), lookupindex.Request{},
			[]string{"tenant_id 3 false", "customer_id 3 false"}},
		"a move back": {byTenant, byCustomer, lookupindex.Request{}, []string{"tenant_id 3 false"}},
		"declared columns": {byCustomer, byTenant, lookupindex.Request{Columns: []string{"ID", "customer_id"}},
			[]string{"customer_id 3 false", "a.id 2 true", "b.id 1 true"}},
		"no defaults": {byCustomer, byTenant, lookupindex.Request{Columns: []string{"public.b.region"}, OmitsDefaults: true},
			[]string{"region 1 false"}},
	} {
		indexes, columnErrors := lookupindex.ChooseIndexes(listTables(), test.current, test.target, test.request)
		require.Empty(t, columnErrors, name)
		var actual []string
		for _, index := range indexes {
			actual = append(actual, fmt.Sprint(index.Name, " ", len(index.TableKeys), " ", index.IsUnique))
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestChooseIndexes_RefusesInvalidColumns(t *testing.T) {
	t.Parallel()
	for column, reason := range map[string]string{
		"missing": "no column", "ratio": "without a key hash", "currencies.id": "no column", "a_part.id": "not a partition",
		"c.id": `"c"`, "id,region": "not a SQL name",
	} {
		_, columnErrors := lookupindex.ChooseIndexes(listTables(), createLayout(t, 2, "customer_id"),
			createLayout(t, 2, "tenant_id"), lookupindex.Request{Columns: []string{column}})
		require.Len(t, columnErrors, 1, column)
		require.ErrorContains(t, columnErrors[0], reason)
	}
}
