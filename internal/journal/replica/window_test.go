package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASlowLinkKeepsTheWindowSmall(t *testing.T) {
	for _, test := range []struct {
		name      string
		takes     time.Duration
		congested bool
		want      int
	}{
		{"a slow disk", 2 * time.Second, false, 32},
		{"a link that keeps up", slowBlob / 2, true, 32},
		{"a slow link", 2 * slowBlob, true, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWindow()
			var leaves []func(error)
			for range 6 {
				leaves = nil
				for leave := w.tryEnter(leastWindow); leave != nil; leave = w.tryEnter(leastWindow) {
					leaves = append(leaves, leave)
				}
				time.Sleep(test.takes)
				if test.congested {
					w.congested()
				}
				for _, leave := range leaves {
					leave(nil)
				}
			}
			if len(leaves) != test.want {
				t.Errorf("%s: the sixth round had %d blobs, want %d", test.name, len(leaves), test.want)
			}
		})
	}
}

func TestALongerWayIsSoonNoLongerTakenForASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const near, far = time.Millisecond, 240 * time.Millisecond
		var way roundTrip
		way.note(near)
		for began := time.Now(); time.Since(began) < 3*tripMemory; time.Sleep(far) {
			way.note(far)
			if time.Since(began) < tripMemory && !way.heldUp(far) {
				t.Fatalf("the short way is forgotten after %v", time.Since(began))
			}
		}
		if way.heldUp(far) || !way.heldUp(3*far) {
			t.Errorf("the round trip is %v", min(way.least, way.before))
		}
	})
}

func TestAForwardIsNotRepeatedUntilItsPostHasEnded(t *testing.T) {
	s, entry := &sender{cargoes: map[cargo]bool{}}, []byte("entry")
	forward := func(terms ...uint64) []Message {
		for _, term := range terms {
			s.enqueue(Message{Forward: &Forward{Term: term, Entry: entry}})
		}
		messages := s.take()
		return messages
	}
	first := forward(1, 1, 2)
	during := forward(1)
	s.posted(first)
	if after := forward(1); len(first) != 2 || len(during) != 0 || len(after) != 1 {
		t.Errorf("%d were sent at first, %d during the post and %d after it", len(first), len(during), len(after))
	}
}
