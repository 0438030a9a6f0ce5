package replica

import (
	"bytes"
	"encoding/gob"
	"math"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

// Each post describes every type that a Message can hold, so a new one would make each heartbeat dearer.
func TestAHeartbeatStaysSmall(t *testing.T) {
	heartbeat := Message{
		Group: "rkk77aibtpnenmyx (replica-1, replica-2, replica-3)", From: "replica-1", To: "replica-2",
		FromBoot: math.MaxUint64, ToBoot: math.MaxUint64, Format: 4, Raft: make([]byte, 20),
	}
	var body bytes.Buffer
	must.Have(0, gob.NewEncoder(&body).Encode(batch{"https://127.0.0.1:40000", []Message{heartbeat}}))
	if body.Len() > 800 {
		t.Errorf("it takes %d bytes", body.Len())
	}
}
