package export

import (
	"slices"
	"testing"
)

func TestNoSemicolonBeginsAFormula(t *testing.T) {
	got := inert([]string{"x;=1+1;", "=a; @b", "a; b"})
	if want := []string{"x;'=1+1;", "'=a;' @b", "a; b"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
