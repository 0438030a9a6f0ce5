package overload

import (
	"errors"
	"testing"
)

func TestACountThatWasRefusedRoomSaysSo(t *testing.T) {
	errFull := errors.New("there is no room")
	for most, want := range map[int64]error{1 << 10: errFull, 1 << 20: nil} {
		var c Count
		c.Ration(func(bytes int64, allocate func()) error {
			if bytes > most {
				return errFull
			}
			allocate()
			return nil
		})
		for at := range int32(100) {
			c.shift(moment{c.number(source{}), at}, level{members: 1})
		}
		if err := c.EndRation(); !errors.Is(err, want) || (len(c.pending) == 100) != (want == nil) {
			t.Errorf("with room for %d bytes it holds %d changes: %v", most, len(c.pending), err)
		}
	}
}
