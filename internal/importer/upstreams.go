package importer

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
)

// Sound is what the user calls a forwarder that they vouch for. It is left out of the rehearsal.
const Sound = "sound"

// linkUpstreams turns forwarders' addresses into the ids of the hosts that listen on them, or are named after them.
func (im *inventoryImport) linkUpstreams(rows []*hostRow) {
	names := im.nameAddresses(rows)
	position := make(map[string]int, len(rows))
	for i, row := range rows {
		position[row.id] = i
	}
	upstreams := make([][]int, len(rows))
	for i, row := range rows {
		for _, id := range im.link(row, names) {
			if j, imported := position[id]; imported {
				upstreams[i] = append(upstreams[i], j)
				row.askForAdmission(rows[j], names)
			}
		}
	}
	for _, i := range inLoops(upstreams) {
		rows[i].cells["upstream"] = nameList(nil)
		delete(rows[i].cells, "forward_first")
		rows[i].unread("its forwarders lead back to it")
	}
}

// askForAdmission doubts a client that an imported cache on another machine may turn away.
func (row *hostRow) askForAdmission(cache *hostRow, names addressBook) {
	if row.given["upstream"] != "" || row.resolver.Validation == host.Off { // The second fails in any case.
		return
	}
	client := append(slices.Clip(row.resolver.Listens), host.ParseEndpoint(row.id, 0))
	for _, forwarder := range row.resolver.Forwarders {
		if names.idOf(forwarder) != cache.id {
			continue
		}
		admission := cache.resolver.Admits(client, forwarder)
		isReached := cache.resolver.ListensOutside() || names.givenFor(forwarder) != ""
		switch {
		case !isReached || admission == host.Refused && (cache.resolver.HasAccessRules() || !cache.resolver.Lone):
			row.unread("its forwarder " + cache.id + " may not admit it")
			return
		case admission == host.Refused:
			row.cells.assume("path")
			row.noteOnce("its forwarder would refuse it by default, so its access rules are taken not to have come")
		case admission == host.Unsettled:
			row.cells.assume("path")
			row.noteOnce("its forwarder admits only some networks, and it is taken to be in one " +
				"(to vouch for that, give its upstream in --owners)")
		}
	}
}

func (row *hostRow) noteOnce(text string) {
	if !slices.Contains(row.notes, text) {
		row.notes = append(row.notes, text)
	}
}

// addressBook holds the id that each endpoint stands for. That is empty where several hosts have the endpoint.
type addressBook struct {
	// given is what the user says. One without a port has the port 0, and stands for them all.
	given, listening map[host.Endpoint]string
	named            map[string]*hostRow
}

func (im *inventoryImport) nameAddresses(rows []*hostRow) addressBook {
	book := addressBook{map[host.Endpoint]string{}, map[host.Endpoint]string{}, map[string]*hostRow{}}
	for _, row := range rows {
		book.named[host.ParseEndpoint(row.id, 0).Host] = row
		for _, e := range row.resolver.Listens {
			if other, taken := book.listening[e]; taken && other != row.id {
				book.listening[e] = ""
			} else {
				book.listening[e] = row.id
			}
		}
	}
	for address, id := range im.Upstreams {
		book.given[host.ParseEndpoint(address, 0)] = id
	}
	return book
}

func (b addressBook) givenFor(e host.Endpoint) string {
	return cmp.Or(b.given[e], b.given[host.Endpoint{Host: e.Host}])
}

// idOf returns the id that a forwarder stands for, or "".
func (b addressBook) idOf(e host.Endpoint) string {
	if id := b.givenFor(e); id != "" || e.IsLoopback() {
		return id
	}
	id, listens := b.listening[e]
	switch row := b.named[e.Host]; {
	case row == nil || !row.resolver.HasPort(e.Port):
		return id
	case !listens || id == row.id:
		return row.id
	}
	return ""
}

// link sets a row's upstreams, and returns them.
func (im *inventoryImport) link(row *hostRow, names addressBook) (ids []string) {
	r := row.resolver
	if r.ForwardFirst && (len(r.Forwarders) > 0 || row.next != "") { // An update may meet a forwarder named earlier.
		row.cells["forward_first"] = "true"
	}
	said, ofAll := row.given["upstream"], im.setForAll(row, "upstream") != ""
	isNamed := func(e host.Endpoint) bool { return names.givenFor(e) != "" }
	if said != "" || slices.ContainsFunc(r.Forwarders, isNamed) {
		row.cells.list(statedColumn, "upstream")
	}
	if said == Sound {
		delete(row.given, "upstream")
		if !ofAll {
			row.cells["upstream"] = nameList(nil)
			return nil
		}
	}
	if row.next != "" {
		ids = append(ids, row.next)
	}
	var unknown []string
	for _, forwarder := range r.Forwarders {
		switch id := names.idOf(forwarder); {
		case id == Sound || slices.Contains(ids, id):
		case id == "" || id == row.id || len(ids) == population.MaxUpstreams:
			unknown = append(unknown, forwarder.String())
		default:
			ids = append(ids, id)
		}
	}
	if len(ids) > 0 {
		row.cells["upstream"] = nameList(ids)
		if ofAll { // What is said of every host does not hide a forwarder that is known.
			delete(row.given, "upstream")
		}
	}
	switch {
	case row.given["upstream"] != "":
		return ids
	case said == Sound || len(unknown) == 0 && !r.UnnamedForwarder && !r.AssumedPath:
		if len(ids) == 0 && (said == Sound || r.Configured && len(r.Doubts) == 0) {
			row.cells["upstream"] = nameList(nil)
		}
		return ids
	case len(unknown) == 0 && !r.UnnamedForwarder:
		if len(ids) > 0 { // A row that names its upstream cannot assume that.
			row.cells.assume("path")
			return ids
		}
	case r.Validation == host.Off || r.ForwardFirst || len(unknown) == 0 && r.Lone:
		// The first fails whatever its forwarder does, and the second asks the root when that fails.
		// A lone file gives a program's settings, and says nothing about its network.
	case len(unknown) == 0:
		im.doubtForwarder(row, "its files do not name all its forwarders (use --set upstream=ID)")
	default:
		listed := strings.Join(display.First(unknown, population.MaxUpstreams), ", ")
		im.doubtForwarder(row, "it forwards to "+listed+", which nobody identified (use --upstream ADDRESS=ID)")
	}
	row.cells.assume("upstream")
	return ids
}

// doubtForwarder adds the candidate that the row's forwarder is stuck on the keys that sign today.
// Its users then fare as if it held no others itself, whatever its own owner repairs or promises.
func (im *inventoryImport) doubtForwarder(row *hostRow, reason string) {
	if !row.widen(reason) {
		return
	}
	if im.Plan == nil {
		row.candidates = nil
		return
	}
	own := strings.Fields(row.cells["anchors"] + " " + row.cells["learned"])
	shared := slices.DeleteFunc(own, func(name string) bool {
		return !slices.Contains(im.Plan.Initial.Established(), name)
	})
	if len(shared) == 0 {
		shared = []string{population.OtherKey}
	}
	stuck := "{updates: manual, anchors: " + jsonText(sortedSet(shared)) +
		", installs: [], anchor_refresh: none, repair_after: null, assumed: [upstream]}"
	row.candidates = append(slices.Clone(row.candidates), stuck)
}

// inLoops returns a node of each loop in a graph, such that none is left without their edges.
func inLoops(edges [][]int) (nodes []int) {
	const visiting, done = 1, 2
	marks := make([]uint8, len(edges))
	var visit func(i int)
	visit = func(i int) {
		marks[i] = visiting
		for _, j := range edges[i] {
			if marks[j] == visiting {
				nodes = append(nodes, i)
				break
			}
			if marks[j] != done {
				visit(j)
			}
		}
		marks[i] = done
	}
	for i := range edges {
		if marks[i] != done {
			visit(i)
		}
	}
	return nodes
}
