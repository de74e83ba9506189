package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

func TestSupervisor_ReadsOnlyOwnCollectedLog(t *testing.T) {
	t.Parallel()
	hostDirectory := t.TempDir()
	instance := &postgres.Instance{Directory: filepath.Join(hostDirectory, "shard")}
	sharedDirectory := filepath.Join(hostDirectory, "shard_logs")
	require.NoError(t, os.MkdirAll(instance.GetDataPath("log"), 0o700))
	require.NoError(t, os.Mkdir(sharedDirectory, 0o700))
	require.NoError(t, os.Symlink(sharedDirectory, instance.GetDataPath("link")))
	content := []byte("LOG:  " + startingMessage + "\nLOG:  consistent recovery state reached at 0/1\nLOG:  " + walEndedMessage + "\n")
	logTime := time.Now()
	for _, path := range []string{instance.GetDataPath("log", "a.log"), filepath.Join(sharedDirectory, "a.log")} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, os.Chtimes(path, logTime, logTime))
	}
	s := &supervisor{instance: instance, server: server{logOffset: new(int64)}}
	for _, testCase := range []struct {
		logDirectory string
		listAge      time.Duration
		isRead       bool
	}{
		{"log", time.Second, true},
		{instance.GetDataPath("log"), 0, true},
		{"log", -time.Second, false},
		{sharedDirectory, time.Second, false},
		{"../../shard_logs", time.Second, false},
		{"link", time.Second, false},
	} {
		listPath, listTime := instance.GetDataPath(collectedLogListName), logTime.Add(-testCase.listAge)
		require.NoError(t, os.WriteFile(listPath, []byte("stderr "+testCase.logDirectory+"/a.log\n"), 0o600))
		require.NoError(t, os.Chtimes(listPath, listTime, listTime))
		require.Equal(t, testCase.isRead, s.hasLoggedConsistency(), "%+v", testCase)
		require.Equal(t, testCase.isRead, s.hasRecentlyLogged(walEndedMessage), "%+v", testCase)
	}
}
