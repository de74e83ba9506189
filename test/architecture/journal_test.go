package architecture_test

import (
	"flag"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const journalHeader = `# Journal

Each entry has a problem, the options that were tried with their numbers, and the wrong guesses. Entries describe the code of their time; the [manual](../README.md#manual) describes the present.
` + "`make reference`" + ` generates this index.
`

var isUpdating = flag.Bool("update", false, "rewrite the journal's index")

func TestJournal_IndexListsEveryEntry(t *testing.T) {
	t.Parallel()
	index := []string{journalHeader}
	for _, section := range []string{"Decisions", "Measurements", "Bugs"} {
		directory := strings.ToLower(section)
		entryPaths, err := filepath.Glob(path.Join(rootDirectory, "journal", directory, "*.md"))
		require.NoError(t, err)
		require.NotEmpty(t, entryPaths)
		index = append(index, "## "+section+"\n")
		for _, entryPath := range entryPaths {
			entry, err := os.ReadFile(entryPath)
			require.NoError(t, err)
			heading := headingPattern.FindSubmatch(entry)
			require.NotNil(t, heading, "%s has no heading", entryPath)
			index = append(index, fmt.Sprintf("- [%s](%s/%s)", heading[1], directory, path.Base(entryPath)))
		}
		index = append(index, "")
	}
	indexPath, expected := path.Join(rootDirectory, "journal", "README.md"), strings.Join(index, "\n")
	if *isUpdating {
		require.NoError(t, os.WriteFile(indexPath, []byte(expected), 0o600))
	}
	stored, err := os.ReadFile(indexPath)
	require.NoError(t, err)
	require.Equal(t, expected, string(stored), "run `make reference`")
}
