package fileutil_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
)

func countCachedPages(t *testing.T, path string) uint64 {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	var statistics unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0); err != nil {
		t.Skipf("the kernel has no cachestat: %v", err)
	}
	return statistics.Cache
}

func TestEvictModifiedFiles(t *testing.T) {
	t.Setenv("TMPDIR", "/var/tmp")
	directory, now := t.TempDir(), time.Now()
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &fileSystem))
	if fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("/var/tmp is on neither ext4 nor XFS")
	}
	const minBytes = 1 << 20
	files := map[string]struct {
		age       time.Duration
		byteCount int
	}{"selected": {2 * time.Hour, minBytes}, "small": {2 * time.Hour, minBytes - 1}, "old": {4 * time.Hour, minBytes}, "new": {0, minBytes}}
	for name, file := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, fileutil.WriteDurably(path, make([]byte, file.byteCount)))
		require.NoError(t, os.Chtimes(path, now, now.Add(-file.age)))
	}
	fileutil.EvictModifiedFiles(directory, now.Add(-3*time.Hour), now.Add(-time.Hour), minBytes)
	for name := range files {
		isEvicted := countCachedPages(t, filepath.Join(directory, name)) < uint64(minBytes/os.Getpagesize()/2)
		require.Equal(t, name == "selected", isEvicted, name)
	}
}
