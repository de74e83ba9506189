package architecture_test

import (
	"crypto/sha256"
	"fmt"
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// storedSQLDigests has the result of digestStoredSQL by fence.FormatVersion. The digest of a released version never changes,
// because the leader replaces a shard's SQL only if the shard has an earlier version.
var storedSQLDigests = map[int]string{
	6: "da24d76047bc93c6",
}

var (
	storedFilePattern = regexp.MustCompile(`(?m)^\s*(CREATE|DROP) .*\bpgrekey`)
	// storedLiteralPattern matches the templates of the functions and triggers that are generated for each table.
	storedLiteralPattern = regexp.MustCompile(`CREATE [A-Z ]*(FUNCTION|TRIGGER)|PERFORM `)
	sqlCommentPattern    = regexp.MustCompile(`(?m)(^|\s)-- .*$`)
)

func TestStoredSQL_ChangesOnlyWithTheFormatVersion(t *testing.T) {
	t.Parallel()
	require.Equal(t, fence.FormatVersion, shardmap.FormatVersion, "the map's version starts the upgrade of the shards")
	digest := digestStoredSQL(t)
	require.Equal(t, storedSQLDigests[fence.FormatVersion], digest, "The SQL that shards store has changed. If format version %[1]d is released, "+
		"raise fence.FormatVersion and shardmap.FormatVersion, and add that release to test/harness/release.go. "+
		"Otherwise, put this line into storedSQLDigests of test/architecture/storedsql_test.go:\n\t%[1]d: %[2]q,", fence.FormatVersion, digest)
}

// digestStoredSQL covers the SQL files that define objects of pgrekey, and the templates in internal/shard. It ignores comments and spacing.
func digestStoredSQL(t *testing.T) string {
	t.Helper()
	var texts []string
	sources := os.DirFS(path.Join(rootDirectory, "internal"))
	require.NoError(t, fs.WalkDir(sources, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.Name() == "testdata" || entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		hasTemplates := strings.HasPrefix(name, "shard/") && path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go")
		if !hasTemplates && path.Ext(name) != ".sql" {
			return nil
		}
		source, err := fs.ReadFile(sources, name)
		if hasTemplates {
			texts = append(texts, listTemplates(source)...)
		} else if storedFilePattern.Match(source) {
			texts = append(texts, string(source))
		}
		return err
	}))
	require.NotEmpty(t, texts)
	words := strings.Fields(sqlCommentPattern.ReplaceAllString(strings.Join(texts, "\n"), ""))
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(words, " "))))
}

// listTemplates returns the string literals of the Go source that match storedLiteralPattern.
func listTemplates(source []byte) (templates []string) {
	var tokens scanner.Scanner
	tokens.Init(token.NewFileSet().AddFile("", -1, len(source)), source, nil, 0)
	for _, kind, literal := tokens.Scan(); kind != token.EOF; _, kind, literal = tokens.Scan() {
		if kind == token.STRING && storedLiteralPattern.MatchString(literal) {
			templates = append(templates, literal)
		}
	}
	return templates
}
