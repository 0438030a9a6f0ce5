package input

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"halvard.example/rollcall/internal/base/fault"
)

// Quote returns a user's text in a form that is short and safe to print in a terminal.
func Quote(text string) string {
	const longest = 60
	if utf8.RuneCountInString(text) > longest {
		text = string([]rune(text)[:longest]) + "..."
	}
	return strconv.Quote(text)
}

var wordBreaks = strings.NewReplacer(" ", "_", "-", "_")

// Match finds name among the known ones, whatever its letter case and whether
// its words are joined by spaces, hyphens or underscores.
func Match(name string, known []string) (match string, ok bool) {
	if slices.Contains(known, name) {
		return name, true
	}
	folded := fold(name)
	for _, candidate := range known {
		if fold(candidate) == folded {
			return candidate, true
		}
	}
	return "", false
}

func fold(name string) string {
	return wordBreaks.Replace(strings.ToLower(strings.TrimSpace(name)))
}

// Unknown reports a name that is not among the known ones, and suggests the nearest.
// What says which kind of name it is, such as "field" or "key".
func Unknown(what, name string, known []string) *fault.Error {
	const mostListed = 24
	err := fault.BadInputf("unknown %s %s", what, Quote(name))
	switch nearest := Nearest(name, known); {
	case nearest != "":
		return err.WithFix("did you mean %s?", Quote(nearest))
	case len(known) > 0 && len(known) <= mostListed:
		return err.WithFix("use one of %s", strings.Join(known, ", "))
	}
	return err
}

// Nearest returns the known name that a slip of the hand would turn into name, or "".
func Nearest(name string, known []string) (best string) {
	name = fold(name)
	fewest := min(len(name)/3, 3) + 1
	for _, candidate := range known {
		if len(name) > len(candidate)+fewest {
			continue
		}
		if edits := editDistance(name, fold(candidate)); edits < fewest {
			best, fewest = candidate, edits
		}
	}
	return best
}

// editDistance counts insertions, deletions, changes and swaps of neighbours.
func editDistance(a, b string) int {
	edits := make([][]int, len(a)+1)
	for i := range edits {
		edits[i] = make([]int, len(b)+1)
		for j := range edits[i] {
			switch {
			case i == 0 || j == 0:
				edits[i][j] = i + j
			case a[i-1] == b[j-1]:
				edits[i][j] = edits[i-1][j-1]
			case i > 1 && j > 1 && a[i-1] == b[j-2] && a[i-2] == b[j-1]:
				edits[i][j] = 1 + min(edits[i-2][j-2], edits[i-1][j], edits[i][j-1])
			default:
				edits[i][j] = 1 + min(edits[i-1][j-1], edits[i-1][j], edits[i][j-1])
			}
		}
	}
	return edits[len(a)][len(b)]
}
