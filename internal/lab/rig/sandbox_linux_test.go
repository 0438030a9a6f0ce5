package rig

import (
	"net"
	"testing"
)

func TestOnlyANewNamespaceCountsAsIsolated(t *testing.T) {
	loopback := net.Interface{Name: "lo", Flags: net.FlagLoopback}
	running := net.Interface{Name: "lo", Flags: net.FlagLoopback | net.FlagUp}
	ethernet := net.Interface{Name: "eth0", Flags: net.FlagUp}
	if err := requireIsolation([]net.Interface{loopback}); err != nil {
		t.Errorf("a new namespace is refused: %v", err)
	}
	for _, interfaces := range [][]net.Interface{{running}, {loopback, ethernet}} {
		if requireIsolation(interfaces) == nil {
			t.Errorf("resolvers would start with %v", interfaces)
		}
	}
}
