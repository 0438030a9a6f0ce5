package population_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/population"
)

func manifestOf(t *testing.T, name, text string) *population.Manifest {
	t.Helper()
	p, err := population.Parse(name, []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return p.Manifest
}

func TestAnAssumptionCountsUntilItsFieldIsGiven(t *testing.T) {
	m := manifestOf(t, "a.csv", "id,users,updates,assumed\na,,manual,users updates\nb,,,users\nc,40,,users\nd,,,\n")
	got := m.Assumptions()
	if len(got) != 1 || !strings.Contains(got[0], "2 resolvers no users") || m.Guessed() {
		t.Errorf("got %q", got)
	}
	m = manifestOf(t, "a.yaml", "groups: [{name: a, count: 7, assumed: [upstream]}]")
	got = m.Assumptions()
	if len(got) != 1 || !strings.Contains(got[0], "7 resolvers no forwarder") || !m.Guessed() {
		t.Errorf("got %q", got)
	}
}

func TestAnUnansweredRowIsOpaque(t *testing.T) {
	const opaque, plain = "id,updates\na,opaque\n", "id\na\n"
	for _, c := range []struct{ name, text, like string }{
		{"a.csv", "software;id\n ;a\n", opaque},
		{"a.csv", "id,updates,software,# note\na,,\n", opaque},
		{"a.jsonl", `{"id": "a", "software": null, "updates": ""}`, opaque},
		{"a.jsonl", `{"id": "a"}`, plain},
		{"a.csv", "id,software\na,null\n", plain},
		{"a.csv", "id,software,updates\na,,manual\n", "id,updates\na,manual\n"},
	} {
		if manifestOf(t, c.name, c.text).Hash() != manifestOf(t, "b.csv", c.like).Hash() {
			t.Errorf("%q does not read like %q", c.text, c.like)
		}
	}
}
