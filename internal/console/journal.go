package console

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/journal"
)

// A journalView is some of a run's entries.
type journalView struct {
	*view
	Rows []journalRow
	Page pager
}

type journalRow struct {
	journal.Entry
	Previous journal.Entry
	// SupersededBy is zero if the entry stands.
	SupersededBy int
}

// WholeJournal has every entry, in order.
func (v *view) WholeJournal() journalView { return v.entries(0, len(v.History.Entries)) }

func (v *view) entries(first, end int) journalView {
	j, all := journalView{view: v}, v.History.Entries
	obsolete := v.History.SupersededBy()
	for i := max(first, 0); i < end; i++ {
		j.Rows = append(j.Rows, journalRow{all[i], all[max(i-1, 0)], obsolete[all[i].Seq]})
	}
	return j
}

// journal has the newest entries first, since a real rollover has thousands.
func (p *pages) journal(_ context.Context, v *view, query request) (page, error) {
	place, err := readPager(query.Values)
	place.Total = int64(len(v.History.Entries))
	end := len(v.History.Entries) - place.Skipped
	j := v.entries(end-place.size, end)
	j.Page = place
	slices.Reverse(j.Rows)
	return page{Name: "journal", Body: j}, err
}
