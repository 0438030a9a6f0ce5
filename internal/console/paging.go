package console

import (
	"maps"
	"net/url"
	"strconv"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population"
)

const rowsOnPage = 100

// A pager is one page's place in a long list.
type pager struct {
	// Skipped counts the rows of the earlier pages.
	Skipped int
	Total   int64
	size    int
	// query is nil where there are no other pages to go to.
	query url.Values
}

func readPager(query url.Values) (pager, error) {
	p := pager{size: rowsOnPage, query: query}
	if !query.Has("page") {
		return p, nil
	}
	number, err := strconv.Atoi(query.Get("page"))
	if err != nil || number < 1 || number > population.MaxResolvers/rowsOnPage {
		return p, fault.NotFoundf("there is no such page")
	}
	p.Skipped = (number - 1) * rowsOnPage
	return p, nil
}

// Rows words the numbers of the page's rows, from 1, to come before "of" and the Total.
func (p pager) Rows() string {
	if int64(p.Skipped) >= p.Total {
		return "This page is past the last"
	}
	return display.Count(p.Skipped+1) + " to " + display.Count(p.Last())
}

// Last returns the number of its last row.
func (p pager) Last() int64 { return min(int64(p.Skipped+p.size), p.Total) }

// Previous returns the address of the page before, or nothing.
func (p pager) Previous() string {
	return p.address(min(p.Skipped, int(p.Total)+p.size-1)/p.size, p.Skipped > 0)
}

// Next returns the address of the page after, or nothing.
func (p pager) Next() string { return p.address(p.Skipped/p.size+2, p.Last() < p.Total) }

func (p pager) address(page int, exists bool) string {
	if !exists || p.query == nil {
		return ""
	}
	query := maps.Clone(p.query)
	query.Set("page", strconv.Itoa(max(page, 1)))
	return "?" + query.Encode()
}
