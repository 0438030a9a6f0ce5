package diff_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/diff"
	"halvard.example/rollcall/internal/base/must"
)

func TestDocumentsDifferByTheirValues(t *testing.T) {
	for _, c := range []struct{ before, after, want string }{
		{"a: 1", `{"a": "1"}`, "[]"},
		{"a: {b: 1, c: 2}", "a: {b: 3, d: 4}", "[a.b: 1 -> 3 a.c: 2 -> none a.d: none -> 4]"},
		{"", "a: [x, y]", "[a: none -> [x, y]]"},
		{"a: [x, y]", "a: [x]", "[a: [x, y] -> [x]]"},
		{"a: [{id: p, at: 1}]", "a: [{id: q}, {id: p, at: 2}]", "[a.p.at: 1 -> 2 a.q: none -> {id: q}]"},
		{"a: [{name: p}, {name: q}]", "a: [{name: q}, {name: p}]", "[a: p, q -> q, p]"},
		{"a: [{at: 1}, {at: 2}, {at: 2}]", "a: [{at: 2}, {at: 3}]",
			"[a.#1: {at: 1} -> none a.#2: none -> {at: 3} a.#3: {at: 2} -> none]"},
		{"a: [{at: 1}]", "a: [{at: 1}, {at: 2}]", "[a.#2: none -> {at: 2}]"},
		{"a: [{at: 1}, {at: 2}]", "a: [{at: 1}]", "[a.#2: {at: 2} -> none]"},
		{"a: [{at: 1}, {at: 2}]", "a: [{at: 1}, {at: 3}]", "[a.#2: {at: 2} -> {at: 3}]"},
		{"a: [{at: 1}]", "a: [{at: 2}]", "[a: [{at: 1}] -> [{at: 2}]]"},
		{"a: [{at: 1}, {at: 2}]", "a: [{at: 2}, {at: 1}]", "[a: [{at: 1}, {at: 2}] -> [{at: 2}, {at: 1}]]"},
		{"a: {b: 1}", "a: 1", "[a: {b: 1} -> 1]"},
	} {
		if got := fmt.Sprint(must.Have(diff.Documents([]byte(c.before), []byte(c.after)))); got != c.want {
			t.Errorf("from %q to %q: got %s, want %s", c.before, c.after, got, c.want)
		}
	}
}
