package record

import (
	"slices"
	"time"
)

// checkGuests checks the calls about guests' certificates, each of which is revoked once and never issued again.
func (c *checker) checkGuests(calls []*Call) {
	byGuest := map[string][]*Call{}
	var lists []*Call
	for _, call := range calls {
		switch {
		case call.Run != "":
		case call.Outcome == Broken || call.Outcome == Refused && call.Kind != Visit:
			c.broke(OnlyTime, "%v", call)
		case call.Kind != ReadRevocations:
			byGuest[call.Guest] = append(byGuest[call.Guest], call)
		case call.Outcome == Done:
			lists = append(lists, call)
		}
	}
	for guest, own := range byGuest {
		c.checkGuest(guest, own, lists)
	}
}

func (c *checker) checkGuest(guest string, calls, lists []*Call) {
	asked, done := never, never
	for _, call := range calls {
		if call.Kind == Revoke {
			asked = min(asked, call.Sent)
			if call.Outcome == Done {
				done = min(done, call.Answered)
			}
		}
	}
	for _, call := range calls {
		if call.Kind == Visit && call.Outcome == Done && call.Sent > done {
			c.broke(ShutOut, "%v was let in after the revocation at %v", call, done)
		}
		if call.Kind == Visit && call.Outcome == Refused && call.Answered < asked {
			c.broke(OnlyTime, "%v was shut out before anybody revoked it", call)
		}
	}
	c.checkListed(guest, lists, asked, done)
}

// checkListed demands that a guest is listed from some moment of its revocation on, and for good.
func (c *checker) checkListed(guest string, lists []*Call, asked, known time.Duration) {
	for _, list := range lists {
		if slices.Contains(list.Revoked, guest) {
			known = min(known, list.Answered)
		}
	}
	if known < asked {
		c.broke(ShutOut, "%s was listed before anybody revoked it", guest)
	}
	for _, list := range lists {
		if list.Sent > known && !slices.Contains(list.Revoked, guest) {
			c.broke(ShutOut, "%v has lost the revocation of %s", list, guest)
		}
	}
}
