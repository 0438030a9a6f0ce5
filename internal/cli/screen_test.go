package cli

import (
	"strings"
	"testing"
	"unicode/utf8"
)

func TestATableFitsTheScreenAndDisarmsItsText(t *testing.T) {
	var s screen
	long := strings.Repeat("Very Long Name ", 12)
	s.table([]string{"owner", ">users", "remedy"}, [][]any{
		{long, int64(150000000), long}, {bad("\x1b[2Jcleared"), 1, "a\rb"},
	})
	view := s.out.String()
	for line := range strings.SplitSeq(view, "\n") {
		if utf8.RuneCountInString(line) > screenWidth {
			t.Errorf("too wide: %q", line)
		}
	}
	if strings.ContainsAny(view, "\x1b\r") || !strings.Contains(view, "150,000,000") ||
		strings.Count(view, "Name") != 24 {
		t.Errorf("the table is:\n%s", view)
	}
}
