package architecture_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// findPackages returns the sorted directories below internal with a Go file, other than a test, that matches pattern.
func findPackages(t *testing.T, pattern string) (directories []string) {
	t.Helper()
	files, expression := os.DirFS(path.Join(rootDirectory, "internal")), regexp.MustCompile(pattern)
	require.NoError(t, fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(files, name)
		if expression.Match(source) {
			directories = append(directories, path.Dir(name))
		}
		return err
	}))
	slices.Sort(directories)
	return slices.Compact(directories)
}

func TestOwnership_IsReadThroughOneAPI(t *testing.T) {
	expected := []string{"cluster/etcdstore", "model/maprestore", "model/shardmap"} // The first two encode and rebuild the map.
	require.Equal(t, expected, findPackages(t, `(?m)^[^/\n]*\.Moved\b`), "use the methods in shardmap/ownership.go instead of Move.Moved")
}
