package clusterstatus_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
)

func formatStatus(t *testing.T, status *clusterstatus.Status) string {
	var text strings.Builder
	require.NoError(t, status.Print(&text))
	return text.String()
}

func TestStatus_NamesTheRestoreWithoutAMap(t *testing.T) {
	require.Contains(t, formatStatus(t, &clusterstatus.Status{}), "`restore` if they have lost their disks")
}

func TestStatus_ShowsFailedAttachedServers(t *testing.T) {
	observed := health.Shard{Name: "shard1_000", State: health.StateNoPrimary, SilentStandbys: []string{"third:5432"}}
	text := formatStatus(t, &clusterstatus.Status{
		Epoch: 1, Health: &health.Report{Observation: health.Observation{Shards: []health.Shard{observed}}},
		Shards: []clusterstatus.Shard{{Name: observed.Name, Replicas: []clusterstatus.Replica{
			{Role: clusterstatus.RolePrimary, Address: "first:5432"},
			{Role: clusterstatus.RoleStandby, Address: "second:5432"},
			{Role: clusterstatus.RoleStandby, Address: "third:5432"},
		}}},
	})
	require.Regexp(t, `first:5432 .* not ready\n.*second:5432 .* attached\n.*third:5432 .* not ready\n`, text)
}
