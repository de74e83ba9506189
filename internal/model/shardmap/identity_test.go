package shardmap_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestMap_CheckShardIdentity(t *testing.T) {
	const serving, retired, earlierFormat = "shard2_000", "shard1_000", shardmap.FormatVersion - 1
	for name, test := range map[string]struct {
		shard         string
		formatVersion int
		// answers has the values of the queries in their order.
		answers       []string
		expectedError string
	}{
		"own identity":                    {serving, shardmap.FormatVersion, []string{"111", "own " + serving}, ""},
		"retired shard":                   {serving, shardmap.FormatVersion, []string{"111", "own " + retired}, "reaches shard " + retired},
		"other cluster":                   {serving, shardmap.FormatVersion, []string{"111", "other " + serving}, "of another cluster"},
		"detached copy of the server":     {serving, shardmap.FormatVersion, []string{"000"}, "without the schema pgrekey"},
		"retired shard without a schema":  {retired, shardmap.FormatVersion, []string{"000", "7"}, ""},
		"other server without a schema":   {retired, shardmap.FormatVersion, []string{"000", "8"}, "system identifier 8"},
		"backup of an earlier format":     {serving, shardmap.FormatVersion, []string{"011", serving, "7"}, ""},
		"other shard of an earlier one":   {serving, shardmap.FormatVersion, []string{"011", retired}, "reaches shard " + retired},
		"other cluster of an earlier one": {serving, shardmap.FormatVersion, []string{"011", serving, "8"}, "system identifier 8"},
		"pg_upgrade before the upgrade":   {serving, earlierFormat, []string{"011", serving}, ""},
		"earlier attempt of the upgrade":  {serving, earlierFormat, []string{"111", "other " + serving}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			shardMap := &shardmap.Map{FormatVersion: test.formatVersion, ClusterID: "own", Current: &shardmap.Layout{Shards: []string{serving}}}
			group, answers := &shardmap.Group{Name: test.shard, Attachment: &shardmap.Attachment{SystemID: "7"}}, test.answers
			err := shardMap.CheckShardIdentity(group, func(string) (answer string, _ error) {
				answer, answers = answers[0], answers[1:]
				return answer, nil
			})
			require.Empty(t, answers)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestMap_CheckShardIdentity_AcceptsEarlierAttachmentOnlyForDetachment(t *testing.T) {
	checkIdentity := func(isDetached bool, clusterID, systemID string) error {
		shardMap := &shardmap.Map{FormatVersion: shardmap.FormatVersion, ClusterID: "own", FormerClusterIDs: []string{"former"}, IsDetached: isDetached}
		group := &shardmap.Group{Name: "shard2_000", Attachment: &shardmap.Attachment{SystemID: "7"}}
		answers := []string{"111", clusterID + " shard1_000", systemID}
		return shardMap.CheckShardIdentity(group, func(string) (answer string, _ error) {
			answer, answers = answers[0], answers[1:]
			return answer, nil
		})
	}
	require.NoError(t, checkIdentity(true, "former", "7"))
	require.ErrorContains(t, checkIdentity(false, "former", "7"), "run `pgrekey cluster detach`")
	require.ErrorContains(t, checkIdentity(true, "former", "8"), "system identifier 8")
	require.ErrorContains(t, checkIdentity(true, "other", "7"), "of another cluster")
}
