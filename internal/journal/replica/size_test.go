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
		Lineage: lineage{continued: true}.encode(),
	}
	const origin = "https://127.0.0.1:40000"
	var body bytes.Buffer
	must.Have(0, gob.NewEncoder(&body).Encode(batch{origin, Queued([]Message{heartbeat})}))
	one := body.Len()
	body.Reset()
	// On a busy machine, a read and two replies share a post.
	must.Have(0, gob.NewEncoder(&body).Encode(batch{origin, Queued([]Message{heartbeat, heartbeat, heartbeat})}))
	if one > 800 || body.Len() > 920 {
		t.Errorf("one takes %d bytes, and three %d", one, body.Len())
	}
}
