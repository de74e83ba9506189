package harness

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// CreateEvidenceDirectory returns a directory in $PGREKEY_TEST_RESULTS or the temporary directory, which is kept only if t fails.
// Its name has that of t, and so its seed.
func CreateEvidenceDirectory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp(cmp.Or(os.Getenv("PGREKEY_TEST_RESULTS"), os.TempDir()), strings.ReplaceAll(t.Name(), "/", "_")+"-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory)) //nolint:gosec // This function created it.
		}
	})
	return directory
}

// SaveLogs keeps the logs of cluster after t has failed, and returns their directory.
func SaveLogs(t *testing.T, cluster *tempcluster.Cluster) string {
	t.Helper()
	t.Log(cluster.FormatLogTails())
	directory := CreateEvidenceDirectory(t)
	assert.NoError(t, cluster.CopyLogs(directory))
	return directory
}

// DestroyTestbed first keeps the logs of testbed if t has failed, and afterwards the history, which needs the load stopped.
func DestroyTestbed(t *testing.T, testbed *tempcluster.Testbed) {
	t.Helper()
	if !t.Failed() {
		require.NoError(t, testbed.Destroy())
		return
	}
	historyPath := filepath.Join(SaveLogs(t, testbed.Cluster), "history")
	err := testbed.Destroy()
	require.NoError(t, errors.Join(err, testbed.History.Save(historyPath)))
}
