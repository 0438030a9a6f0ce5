package config

import (
	"net"
	"regexp"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/transport/pki"
)

// The largest cluster.
const (
	MaxReplicas     = 9
	MaxCoordinators = 64
	MaxWorkers      = 1000
)

// An Endpoint is a node's name and its host:port.
type Endpoint struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Since is the change that gave it this address.
	Since uint64 `json:"since,omitempty"`
	// Moves counts the times that it was given another without a change. The address with the most is the latest.
	Moves int `json:"moves,omitempty"`
	// Learner is set on a replica that has no vote yet.
	Learner bool `json:"learner,omitempty"`
}

// A Layout lists the nodes whose addresses are fixed. Workers come and go, and
// announce themselves to the coordinators.
type Layout struct {
	Replicas     []Endpoint `json:"replicas"`
	Coordinators []Endpoint `json:"coordinators"`
	// Era counts the recoveries, and Changes the changes of members that the journal has saved since the last.
	Era     int    `json:"era,omitempty"`
	Changes uint64 `json:"changes,omitempty"`
	// Founders names the replicas that the era began with, once there has been a change.
	Founders []string `json:"founders,omitempty"`
	// Removed holds the names that are never used again.
	Removed []string `json:"removed,omitempty"`
}

// Addresses returns the address of each endpoint.
func Addresses(endpoints []Endpoint) []string {
	addresses := make([]string, len(endpoints))
	for i, endpoint := range endpoints {
		addresses[i] = endpoint.Address
	}
	return addresses
}

// Names returns the name of each endpoint.
func Names(endpoints []Endpoint) (names []string) {
	for _, endpoint := range endpoints {
		names = append(names, endpoint.Name)
	}
	return names
}

// Peers returns the name and role of each replica and coordinator.
func (l Layout) Peers() []pki.Peer {
	var peers []pki.Peer
	for _, node := range l.Replicas {
		peers = append(peers, pki.Peer{Name: node.Name, Role: pki.Replica})
	}
	for _, node := range l.Coordinators {
		peers = append(peers, pki.Peer{Name: node.Name, Role: pki.Coordinator})
	}
	return peers
}

// Find returns the layout's own entry for a node.
func (l Layout) Find(name string) (*Endpoint, bool) {
	for _, nodes := range [][]Endpoint{l.Replicas, l.Coordinators} {
		if i := slices.IndexFunc(nodes, func(node Endpoint) bool { return node.Name == name }); i >= 0 {
			return &nodes[i], true
		}
	}
	return nil, false
}

// Clone returns a copy whose endpoints may be changed.
func (l Layout) Clone() Layout {
	l.Replicas, l.Coordinators = slices.Clone(l.Replicas), slices.Clone(l.Coordinators)
	return l
}

// Equal reports whether both list the same nodes at the same addresses.
func (l Layout) Equal(other Layout) bool {
	return slices.Equal(l.Replicas, other.Replicas) && slices.Equal(l.Coordinators, other.Coordinators)
}

// CheckSize refuses a cluster with too few or too many replicas or coordinators.
func CheckSize(replicas, coordinators int) error {
	if replicas < 1 || replicas > MaxReplicas {
		return fault.BadInputf("a cluster has 1 to %d replicas, not %d", MaxReplicas, replicas)
	}
	if coordinators < 1 || coordinators > MaxCoordinators {
		return fault.BadInputf("a cluster has 1 to %d coordinators, not %d", MaxCoordinators, coordinators)
	}
	return nil
}

// Validate checks that the layout can describe a working cluster.
func (l Layout) Validate() error {
	if err := CheckSize(len(l.Replicas), len(l.Coordinators)); err != nil {
		return err
	}
	for _, peer := range l.Peers() {
		if err := peer.Validate(); err != nil {
			return fault.BadInputf("%w", err)
		}
	}
	names, addresses := map[string]bool{}, map[string]bool{}
	for _, node := range slices.Concat(l.Replicas, l.Coordinators) {
		if !dialable(node.Address) {
			return fault.BadInputf("the address %q of %s is not a HOST:PORT that other nodes can dial",
				node.Address, node.Name)
		}
		if names[node.Name] || addresses[node.Address] {
			return fault.BadInputf("%s at %s repeats another node's name or address", node.Name, node.Address)
		}
		names[node.Name], addresses[node.Address] = true, true
	}
	return nil
}

var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

func dialable(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if number, badPort := strconv.ParseUint(port, 10, 16); err != nil || badPort != nil || number == 0 {
		return false
	}
	if ip := net.ParseIP(host); ip != nil {
		return !ip.IsUnspecified()
	}
	return hostName.MatchString(host)
}
