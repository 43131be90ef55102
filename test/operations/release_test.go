package operations

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/testsupport"
)

var (
	linkPattern        = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]+))?\)`)
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestReleaseArchiveHasNoDeadLink(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	directory := t.TempDir()
	output := strings.Fields(testsupport.RunProgram(t, exec.CommandContext(t.Context(), "../../deploy/build-release", directory)))
	testsupport.RunProgram(t, exec.CommandContext(t.Context(), "tar", "-C", directory, "-xf", output[len(output)-1]))
	linkCount := 0
	testsupport.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		page, err := os.ReadFile(path)
		for _, link := range linkPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(page), ""), -1) {
			target := path
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if linkCount++; !hasLinkTarget(target, link[2]) {
				t.Errorf("%s has the dead link %s", filepath.Base(path), link[0])
			}
		}
		return err
	}))
	if linkCount == 0 {
		t.Error("the archive has no link")
	}
}

func hasLinkTarget(path, anchor string) bool {
	page, err := os.ReadFile(path)
	return err == nil && (anchor == "" || slices.ContainsFunc(headingPattern.FindAllStringSubmatch(string(page), -1), func(heading []string) bool {
		return anchor == strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
	}))
}
