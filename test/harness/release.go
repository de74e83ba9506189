package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
)

// errCommitMissing means that the work tree lacks the history that buildCommit needs, as in a shallow clone or a source archive.
var errCommitMissing = errors.New("the git history lacks the commit")

// buildMutex keeps parallel tests from compiling the same commit.
var buildMutex sync.Mutex

// buildCommit returns the path of the pgrekey program of commit, which it compiles once into the user's cache directory.
func buildCommit(ctx context.Context, commit string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cacheDirectory, "pgrekey", "builds", commit, "pgrekey")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if output, err := exec.CommandContext(ctx, "git", "cat-file", "-e", commit+"^{commit}").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w %s: %w: %s", errCommitMissing, commit, err, output)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return "", err
	}
	sourceDirectory, err := os.MkdirTemp(filepath.Dir(path), "source-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(sourceDirectory)
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" && go build -C "$2" -buildvcs=false ./cmd/pgrekey`
	if output, err := exec.CommandContext(ctx, "sh", "-c", script, "sh", commit, sourceDirectory).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %s: %w\n%s", commit, err, output)
	}
	return path, os.Rename(filepath.Join(sourceDirectory, "pgrekey"), path)
}

// firstReleaseCommit is release 0.1.0, which stores format version 1.
const firstReleaseCommit = "39e164ad699306c1474349daedb3a41cba53c826"

// BuildFirstRelease returns the path of the program of release 0.1.0. It skips the test if git does not have that release.
func BuildFirstRelease(t *testing.T) string {
	t.Helper()
	shorttest.SkipServerTest(t)
	buildMutex.Lock()
	defer buildMutex.Unlock()
	path, err := buildCommit(t.Context(), firstReleaseCommit)
	if errors.Is(err, errCommitMissing) {
		t.Skipf("release 0.1.0 cannot be built; run the test in a complete clone: %v", err)
	}
	require.NoError(t, err)
	return path
}
