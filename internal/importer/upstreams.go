package importer

import (
	"cmp"
	"net/netip"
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
			}
		}
	}
	for _, i := range inLoops(upstreams) {
		delete(rows[i].cells, "upstream")
		delete(rows[i].cells, "forward_first")
		rows[i].unread("its forwarders lead back to it")
	}
}

// nameAddresses returns the id that each address stands for. It is empty where several hosts have the address.
func (im *inventoryImport) nameAddresses(rows []*hostRow) map[string]string {
	names := map[string]string{}
	for _, row := range rows {
		for _, text := range append(row.resolver.Addresses, row.id) {
			address := host.BareAddress(text)
			if other, taken := names[address]; taken && other != row.id || onEveryHost(address) {
				names[address] = ""
			} else {
				names[address] = row.id
			}
		}
	}
	for address, id := range im.Upstreams {
		names[host.BareAddress(address)] = id
	}
	return names
}

func onEveryHost(text string) bool {
	address, _ := netip.ParseAddr(text) // A name is neither of these.
	return address.IsLoopback() || address.IsUnspecified()
}

// link sets a row's upstreams, and returns them.
func (im *inventoryImport) link(row *hostRow, names map[string]string) (ids []string) {
	r := row.resolver
	said, ofAll := row.given["upstream"], im.setForAll(row, "upstream") != ""
	if said == Sound {
		delete(row.given, "upstream")
		if !ofAll {
			return nil
		}
	}
	if row.next != "" {
		ids = append(ids, row.next)
	}
	var unknown []string
	for _, text := range r.Forwarders {
		switch id := names[host.BareAddress(text)]; {
		case id == Sound || slices.Contains(ids, id):
		case id == "" || id == row.id || len(ids) == population.MaxUpstreams:
			unknown = append(unknown, host.BareAddress(text))
		default:
			ids = append(ids, id)
		}
	}
	if len(ids) > 0 {
		row.cells["upstream"] = nameList(ids)
		if ofAll { // What is said of every host does not hide a forwarder that is known.
			delete(row.given, "upstream")
		}
		if r.ForwardFirst {
			row.cells["forward_first"] = "true"
		}
	}
	switch {
	case said == Sound || row.given["upstream"] != "" || len(unknown) == 0 && !r.UnnamedForwarder:
		return ids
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
	updates := cmp.Or(row.given["updates"], row.cells["updates"], host.Automatic)
	switch {
	case !strings.EqualFold(updates, "opaque"):
		row.candidates = []string{"{updates: " + updates + "}"}
	case len(row.candidates) == 0:
		return
	}
	delete(row.given, "updates")
	row.cells["updates"] = "opaque"
	row.explain(reason)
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
