package parallel

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
)

// It counts looks and not time: whatever has come before one is taken by its end.
func TestAComputationThatListensLetsMessagesIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	listen := newListener()
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	var taken atomic.Int64
	go func() {
		defer out.Close()
		for _, err := out.Read([]byte{0}); err == nil; _, err = out.Read([]byte{0}) {
			taken.Add(1)
		}
	}()
	const messages, fewLate = 40, 10
	late := 0
	for sent := range int64(messages) {
		time.Sleep(3 * time.Millisecond)
		must.Have(in.Write([]byte{0}))
		listen()
		if taken.Load() <= sent {
			late++
		}
	}
	if late > fewLate {
		t.Errorf("%d of %d messages were left waiting", late, messages)
	}
}
