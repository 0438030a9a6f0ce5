package importer

import (
	"net/netip"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/population"
)

// linkUpstreams turns forwarders' addresses into the ids of the hosts that listen on them, or are named after them.
func (im *inventoryImport) linkUpstreams(rows []*hostRow) {
	const several = -1
	listeners := map[string]int{}
	for i, row := range rows {
		for _, text := range append(row.addresses, row.id) {
			address := bareAddress(text)
			if other, taken := listeners[address]; taken && other != i {
				listeners[address] = several
			} else if address != "" {
				listeners[address] = i
			}
		}
	}
	given := map[string]string{}
	for address, id := range im.Upstreams {
		given[bareAddress(address)] = id
	}

	upstreams := make([][]int, len(rows))
	for i, row := range rows {
		var ids []string
		unknown := false
		for _, text := range row.forwarders {
			address := bareAddress(text)
			id := given[address]
			if j, ok := listeners[address]; id == "" && ok && j != several && j != i {
				id, upstreams[i] = rows[j].id, append(upstreams[i], j)
			}
			if unknown = unknown || id == ""; id != "" && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
		if len(ids) > 0 {
			row.cells["upstream"] = nameList(display.First(ids, population.MaxUpstreams))
			if row.forwardFirst {
				row.cells["forward_first"] = "true"
			}
		}
		if unknown && im.Fields["upstream"] == "" {
			row.notes = append(row.notes, "a forwarder that is none of these hosts was left out (to name it, use --upstream ADDRESS=ID)")
		}
	}
	for _, i := range inLoops(upstreams) {
		delete(rows[i].cells, "upstream")
		delete(rows[i].cells, "forward_first")
		im.opaque(rows[i], "its forwarders lead back to it", "")
	}
}

// bareAddress drops the port and the TLS name, however a program writes them.
// It returns "" for an address that every host has, and keeps a host's name.
func bareAddress(text string) string {
	text = strings.ToLower(text)
	if end := strings.IndexAny(text, "@#%"); end >= 0 {
		text = text[:end]
	}
	address, err := netip.ParseAddr(strings.Trim(text, "[]"))
	if withPort, portErr := netip.ParseAddrPort(text); portErr == nil {
		address, err = withPort.Addr(), nil
	}
	switch {
	case err != nil:
		return strings.TrimSuffix(text, ".")
	case address.IsLoopback() || address.IsUnspecified():
		return ""
	}
	return address.String()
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
