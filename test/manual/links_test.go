package manual_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	link         = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchors = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestRelativeLinksResolve(t *testing.T) {
	everyPage := slices.Concat(manual,
		[]string{"CHANGELOG.md", "journal/*.md", "journal/bugs/*.md", "*/*/README.md", "*/*/*/README.md"})
	eachPage(t, everyPage, func(t *testing.T, p page) {
		for _, match := range link.FindAllStringSubmatch(p.prose(), -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := p.path
			if file != "" {
				target = filepath.Join(filepath.Dir(p.path), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", match[1], err)
			} else if anchor != "" &&
				!slices.Contains(readPage(t, strings.TrimPrefix(target, repository)).anchors(), anchor) {
				t.Errorf("%s: no heading has that anchor", match[1])
			}
		}
	})
}

func (p page) anchors() (anchors []string) {
	for _, match := range heading.FindAllStringSubmatch(p.prose(), -1) {
		anchors = append(anchors,
			strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}
