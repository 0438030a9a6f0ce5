package remedy

import (
	"cmp"
	"fmt"
	"path/filepath"

	"halvard.example/rollcall/internal/study/records"
)

// Next returns the arguments of the command that takes up one of the Options: it
// amends a real rollover with the option's files, and otherwise rehearses them.
func (r *Result) Next(o *Option) []string {
	path := func(file int) string { return filepath.Join(cmp.Or(r.Output, "DIR"), o.Folder, o.Files[file].Name) }
	if r.Actual {
		return []string{"amend", cmp.Or(r.SeedOf, r.Run), path(0), "--population", path(1)}
	}
	if len(r.Seeds) > 0 {
		return []string{"rehearse", path(0), "--population", path(1), "--seeds", records.ListSeeds(r.Seeds)}
	}
	return []string{"rehearse", path(0), "--population", path(1), "--seed", fmt.Sprint(r.Seed)}
}
