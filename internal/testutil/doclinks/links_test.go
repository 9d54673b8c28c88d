// Package doclinks_test checks that the repository's references to its own files resolve.
package doclinks_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	fencedCodePattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCodePattern = regexp.MustCompile("`[^`\n]*`")
	headingPattern    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorPattern  = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
	linkPattern       = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	pagePathPattern   = regexp.MustCompile(`\b(docs/[a-z/-]+\.md(?:#[a-z0-9-]+)?)`)

	sourceExtensions = []string{".go", ".proto", ".sh", ".py", ".mjs", ".yml", ".yaml"}
)

func TestRepositoryHasNoBrokenLink(t *testing.T) {
	require.Empty(t, findBrokenLinks(t, os.DirFS("../../..")))
}

func TestMissingFilesAndAnchorsAreReported(t *testing.T) {
	// The concatenation keeps the repository's check from reading these paths.
	const directory = "docs" + "/"
	files := fstest.MapFS{
		"README.md": {Data: []byte("[a](" + directory + "a.md#the-nodejson-file) [b](" + directory + "a.md#comment) [c](b.md) [d](https://example.com) `f[0](x)`")},
		"main.go":   {Data: []byte("// See " + directory + "a.md and " + directory + "b.md.")},

		directory + "a.md": {Data: []byte("## The `node.json` file\n```sh\n# comment\n```\n[e](../main.go) [f](#absent)")},
	}
	require.Equal(t, []string{
		"README.md: " + directory + "a.md#comment", "README.md: b.md", directory + "a.md: #absent", "main.go: " + directory + "b.md",
	}, findBrokenLinks(t, files))
}

// findBrokenLinks returns each relative Markdown link, and each path of a page in a source file,
// whose file or anchor does not exist.
func findBrokenLinks(t *testing.T, files fs.FS) []string {
	var brokenLinks []string
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			if name != "." && strings.HasPrefix(entry.Name(), ".") || name == "dist" {
				return fs.SkipDir
			}
			return nil
		}
		var matches [][]string
		baseDirectory := "."
		if extension := path.Ext(name); extension == ".md" {
			matches = linkPattern.FindAllStringSubmatch(inlineCodePattern.ReplaceAllString(readProse(t, files, name), ""), -1)
			baseDirectory = path.Dir(name)
		} else if slices.Contains(sourceExtensions, extension) {
			matches = pagePathPattern.FindAllStringSubmatch(readProse(t, files, name), -1)
		}
		for _, match := range matches {
			relativePath, anchor, _ := strings.Cut(match[1], "#")
			target := name
			if relativePath != "" {
				target = path.Join(baseDirectory, relativePath)
			}
			if _, err := fs.Stat(files, target); err != nil || anchor != "" && !slices.Contains(listAnchors(t, files, target), anchor) {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s", name, match[1]))
			}
		}
		return nil
	}))
	return brokenLinks
}

// listAnchors returns the anchors that GitHub derives from the headings of a Markdown file.
func listAnchors(t *testing.T, files fs.FS, name string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, files, name), -1) {
		anchors = append(anchors, strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// readProse returns the content of a file without its fenced code blocks.
func readProse(t *testing.T, files fs.FS, name string) string {
	content, err := fs.ReadFile(files, name)
	require.NoError(t, err)
	return fencedCodePattern.ReplaceAllString(string(content), "")
}
