// Package architecture_test checks the manual and the rules for indirect imports. Those for direct imports are in .golangci.yml.
package architecture_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	modulePrefix  = "github.com/pgrekey/pgrekey/"
	rootDirectory = "../.."
)

var decisionPatterns = []string{
	"./internal/model/...", "./internal/sql/...", "./internal/pg/copyformat", "./internal/pg/scram", "./internal/pg/wal",
	"./internal/datapath/digest", "./internal/querypath/oidmap",
}

// importGraph has the direct imports of each package.
type importGraph map[string][]string

// loadImportGraph returns the packages that patterns match, and all their dependencies.
func loadImportGraph(t *testing.T, patterns ...string) importGraph {
	t.Helper()
	// The test cache tracks only the directories that this process reads.
	for _, directory := range []string{"cmd", "internal"} {
		require.NoError(t, filepath.WalkDir(filepath.Join(rootDirectory, directory), func(_ string, _ fs.DirEntry, err error) error {
			return err
		}))
	}
	arguments := append([]string{"list", "-buildvcs=false", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`}, patterns...)
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir, command.Stderr = rootDirectory, t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	graph := importGraph{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		graph[paths[0]] = paths[1:]
	}
	require.NotEmpty(t, graph, "no package matches %v", patterns)
	return graph
}

// findImports lists the imports of a package in or below deniedPaths by a package whose path starts with importerPrefix.
func (g importGraph) findImports(importerPrefix string, deniedPaths ...string) (edges []string) {
	for importer, imports := range g {
		for _, imported := range imports {
			isDenied := slices.ContainsFunc(deniedPaths, func(path string) bool { return strings.HasPrefix(imported+"/", path+"/") })
			if isDenied && strings.HasPrefix(importer, importerPrefix) {
				edges = append(edges, strings.ReplaceAll(importer+" -> "+imported, modulePrefix, ""))
			}
		}
	}
	slices.Sort(edges)
	return edges
}

func TestDecisionPackages_ReachNoConnectionOrProcessAPI(t *testing.T) {
	graph := loadImportGraph(t, decisionPatterns...)
	require.Empty(t, graph.findImports("", "github.com/jackc/pgx/v5/pgconn", "os/exec", "net/http", "google.golang.org/grpc", "go.etcd.io"))

	// fmt imports os and pgtype imports net, so these are denied only to the packages of this module.
	expected := []string{
		"internal/base/auth -> crypto/tls", // tls.Config
		"internal/base/auth -> net",        // net.IP
		"internal/base/auth -> net/netip",  // netip.ParsePrefix
		"internal/model/shardmap -> net",   // net.JoinHostPort
	}
	require.Equal(t, expected, graph.findImports(modulePrefix, "os", "net", "crypto/tls", "syscall", "golang.org/x/sys"))
}

func TestBinary_LinksNoTestCode(t *testing.T) {
	graph := loadImportGraph(t, "./cmd/pgrekey")
	require.Empty(t, graph.findImports(modulePrefix, modulePrefix+"test", modulePrefix+"bench", "testing", "github.com/stretchr/testify"))
}

func TestDirectories_HaveAnImportRule(t *testing.T) {
	rules, err := os.ReadFile(filepath.Join(rootDirectory, ".golangci.yml"))
	require.NoError(t, err)
	entries, err := os.ReadDir(filepath.Join(rootDirectory, "internal"))
	require.NoError(t, err)
	for _, entry := range entries {
		hasRule := strings.Contains(string(rules), `"**/internal/`+entry.Name()+`/**"`)
		require.True(t, hasRule, "internal/%s has no rule in .golangci.yml; move it into a directory that has one", entry.Name())
	}
}
