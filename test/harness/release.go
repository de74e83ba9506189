package harness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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

// FirstRelease stores format version 1.
const FirstRelease = "0.1.0"

// releaseCommits has the commit of each earlier release.
var releaseCommits = map[string]string{
	FirstRelease: "39e164ad699306c1474349daedb3a41cba53c826",
	"0.2.0":      "8f56f16e4512da0ce3c68d6aa22514fde0a84242",
	"0.3.0":      "cc5dd91445c3b1b1ea4aee776ca485222701158e",
	"0.4.0":      "87fac1878962ba550a55ecec725b47e918670ea5",
	// This commit has format version 5, as 0.5.0 does, but fewer SQL functions.
	"0.5.0-pre": "8b434c94400aa129ecc1b4f426390da4fad1b5b3",
	"0.5.0":     "16df62f21543cf7a5f65b81da30ac7741660d691",
}

// BuildReleases fills the cache of BuildRelease. It omits the releases that git does not have.
func BuildReleases(ctx context.Context) error {
	for _, commit := range releaseCommits {
		if _, err := buildCommit(ctx, commit); err != nil && !errors.Is(err, errCommitMissing) {
			return err
		}
	}
	return nil
}

// ListReleases returns the names of the earlier releases.
func ListReleases() []string { return slices.Sorted(maps.Keys(releaseCommits)) }

// RunForEachRelease runs test as a subtest for each earlier release.
func RunForEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Helper()
	for _, release := range ListReleases() {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

// FindRelease returns the earlier release whose commit begins with commitPrefix.
func FindRelease(t *testing.T, commitPrefix string) string {
	t.Helper()
	for release, commit := range releaseCommits {
		if strings.HasPrefix(commit, commitPrefix) {
			return release
		}
	}
	require.FailNow(t, "no release has commit "+commitPrefix)
	return ""
}

// BuildRelease returns the path of the program of an earlier release. It skips the test if git does not have that release.
func BuildRelease(t *testing.T, release string) string {
	t.Helper()
	shorttest.SkipServerTest(t)
	buildMutex.Lock()
	defer buildMutex.Unlock()
	path, err := buildCommit(t.Context(), releaseCommits[release])
	if errors.Is(err, errCommitMissing) {
		require.Empty(t, os.Getenv("CI"), err)
		t.Skipf("release %s cannot be built; run the test in a complete clone: %v", release, err)
	}
	require.NoError(t, err)
	return path
}
