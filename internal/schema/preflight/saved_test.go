package preflight_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

func TestLoadPlan(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 2), "shop", customerKey, "")
	cluster.executeOnAll(t, insertAccountsSQL)
	request, path := preflight.Request{ShardCount: 3, KeyColumns: accountKey}, filepath.Join(t.TempDir(), "plan.yaml")
	original, err := cluster.createPlan(t, request)
	require.NoError(t, err)
	require.NoError(t, preflight.SavePlan(path, request, original))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	planFromText := func(text string) (*preflight.Plan, error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		loaded, err := preflight.LoadPlan(path, nil)
		if err != nil {
			return nil, err
		}
		return cluster.createPlan(t, loaded)
	}

	// Other data changes the estimates, but not the ranges.
	cluster.executeOnAll(t, "DELETE FROM invoices WHERE tenant_id < 50")
	plan, err := planFromText("\ufeff# Reviewed.\r\n" + strings.ReplaceAll(string(content), "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, original.Target, plan.Target)
	require.EqualValues(t, 2000, plan.EstimatedRows)
	_, err = preflight.LoadPlan(path, &shardmap.ServerSet{})
	require.ErrorContains(t, err, "omit --targets")

	for _, edit := range []struct{ pattern, replacement, expected string }{
		{`format_version: 1`, "format_version: 2\nfuture_key: 1", "has format_version 2"},
		{`shard_count`, "shards", "field shards not found"},
		{`shard_count: 3`, "shard_count: 4", "every index from 0 to 3"},
		{`range_shards: \[\d`, "range_shards: [-1", "every index from 0 to 2"},
		{`range_shards: \[\d,`, "range_shards: [", "both counts must be equal"},
		{`lower_bounds: \[-\d+`, "lower_bounds: [0", "must ascend strictly"},
		{`shard1_000`, "shard2_000", "starts from 2 shards (shard2_000, ...) by (customer_id), but the cluster has 2 shards (shard1_000"},
	} {
		_, err := planFromText(regexp.MustCompile(edit.pattern).ReplaceAllString(string(content), edit.replacement))
		require.ErrorContains(t, err, edit.expected)
	}

	cluster.executeOnAll(t, "CREATE UNIQUE INDEX by_customer ON invoices (customer_id)")
	_, err = planFromText(string(content))
	require.ErrorContains(t, err, "the schema has changed since the plan was saved")
	require.ErrorContains(t, err, "--assume-unique")
}

func FuzzLoadPlan(f *testing.F) {
	f.Add("format_version: 1\nshard_count: 1\nkey_columns: [a]\nlower_bounds: [-9223372036854775808]\nrange_shards: [0]\n")
	f.Fuzz(func(t *testing.T, text string) {
		path := filepath.Join(t.TempDir(), "plan.yaml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		if request, err := preflight.LoadPlan(path, nil); err == nil {
			require.NotNil(t, request.Saved)
		} else {
			require.ErrorContains(t, err, path)
		}
	})
}
