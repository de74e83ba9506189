package architecture_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern         = regexp.MustCompile("(?ms)^```.*?^```")
	headingPattern           = regexp.MustCompile(`(?m)^#+ (.+)$`)
	anchorPunctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// linkPattern matches a relative Markdown link, and pageReferencePattern the path of a page in any other file.
	linkPattern          = regexp.MustCompile(`\]\(([^):# ]*)(?:#([^)]*))?\)`)
	pageReferencePattern = regexp.MustCompile(`\b((?:docs|journal(?:/\w+)?|test|bench)/[\w.-]+\.md)(?:#([\w-]+))?`)
)

// readSourceFiles returns the content of each source file by its path from rootDirectory.
func readSourceFiles(t *testing.T) map[string]string {
	t.Helper()
	root, contents := os.DirFS(rootDirectory), map[string]string{}
	require.NoError(t, fs.WalkDir(root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "bin", "dist", "fault-results", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if !entry.Type().IsRegular() {
			return nil
		}
		content, err := fs.ReadFile(root, filePath)
		contents[filePath] = string(content)
		return err
	}))
	return contents
}

func listAnchors(markdown string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(markdown, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorPunctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestManual_LinksAndAnchorsResolve(t *testing.T) {
	t.Parallel()
	contents, linkCount := readSourceFiles(t), 0
	for filePath, content := range contents {
		pattern, baseDirectory := pageReferencePattern, "."
		if path.Ext(filePath) == ".md" {
			pattern, baseDirectory, content = linkPattern, path.Dir(filePath), codeBlockPattern.ReplaceAllString(content, "")
		} else if !strings.Contains(content, ".md") || strings.Contains(content, "\x00") {
			continue
		}
		for _, match := range pattern.FindAllStringSubmatch(content, -1) {
			linkCount++
			targetPath, anchor := path.Join(baseDirectory, match[1]), match[2]
			if match[1] == "" {
				targetPath = filePath
			}
			target, exists := contents[targetPath]
			if assert.True(t, exists, "%s refers to the missing file %s", filePath, targetPath) && anchor != "" {
				assert.Contains(t, listAnchors(target), anchor, "%s refers to a missing heading of %s", filePath, targetPath)
			}
		}
	}
	require.NotZero(t, linkCount)
}
