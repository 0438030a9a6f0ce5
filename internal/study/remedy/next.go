package remedy

import (
	"cmp"
	"fmt"
	"path/filepath"

	"halvard.example/rollcall/internal/base/display"
)

// Next returns the arguments of the command that takes up one of the Options: it
// amends a real rollover with the option's plan and mends, which keeps its facts, and otherwise rehearses the files.
func (r *Result) Next(o *Option) []string {
	path := func(file int) string { return filepath.Join(cmp.Or(r.Output, "DIR"), o.Folder, o.Files[file].Name) }
	if r.Actual {
		amend := []string{"amend", cmp.Or(r.SeedOf, r.Run), path(0)}
		if last := len(o.Files) - 1; o.Files[last].Name == MendsFile {
			return append(amend, "--add-population", path(last))
		}
		return amend
	}
	if len(r.Seeds) > 0 {
		return []string{"rehearse", path(0), "--population", path(1), "--seeds", display.Seeds(r.Seeds)}
	}
	return []string{"rehearse", path(0), "--population", path(1), "--seed", fmt.Sprint(r.Seed)}
}
