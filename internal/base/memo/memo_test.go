package memo

import (
	"errors"
	"sync"
	"testing"
)

func TestCachesShareOnePoolOfBytes(t *testing.T) {
	Shared.Resize(10 * (1000 + entryBytes))
	t.Cleanup(func() { Shared.Resize(MostShared) })
	first, second := NewShared[int](100, Bytes[[]byte]), NewShared[int](100, Bytes[[]byte])
	for key := range 6 {
		first.Put(key, make([]byte, 1000))
	}
	first.Put(0, nil) // It is now the latest.
	for key := range 9 {
		second.Put(key, make([]byte, 1000))
	}
	if len(first.entries) != 1 || first.entries[0] == nil || len(second.entries) != 9 {
		t.Errorf("the caches keep %d and %d values", len(first.entries), len(second.entries))
	}
	few := NewShared[int](2, Bytes[[]byte])
	for key := range 5 {
		few.Put(key, nil)
	}
	if len(few.entries) != 2 {
		t.Errorf("a cache of two keeps %d values", len(few.entries))
	}
	Shared.Empty()
	if used, _ := Shared.Load(); used != 0 || len(first.entries)+len(second.entries) != 0 {
		t.Errorf("an emptied pool has %d bytes", used)
	}
}

func TestNothingIsLeftOfValuesThatFailedOrWereForgotten(t *testing.T) {
	m := New[int, int](4)
	var readers sync.WaitGroup
	for reader := range 8 {
		readers.Go(func() {
			for i := range 2000 {
				key := (i + reader) % 9
				got, err := m.Get(key, func() (int, error) {
					if i%3 == 0 {
						return 0, errors.New("no")
					}
					return key, nil
				})
				if err == nil && got != key {
					t.Errorf("key %d has the value %d", key, got)
				}
				m.Forget(i % 7)
			}
		})
	}
	readers.Wait()
	if used, _ := m.places.Load(); used > 4 || int(used) != len(m.entries) {
		t.Errorf("%d values take %d places of 4", len(m.entries), used)
	}
}

func TestADearValueOutlastsOthersButNotAShortage(t *testing.T) {
	Spare.Resize(1 << 20)
	defer Spare.Resize(0)
	dear, loads := NewDear[int](1, func(int) int { return 1000 }), 0
	use := func() {
		_, _ = dear.Get(1, func() (int, error) {
			loads++
			return 1, nil
		})
	}
	use()
	for range 3 {
		Shared.Claim(MostShared, func() {})
	}
	use()
	kept := loads == 1
	Shared.Empty()
	use()
	if !kept || loads != 2 {
		t.Errorf("it was loaded %d times, and kept beside the others: %v", loads, kept)
	}
}
