package record

import "slices"

func (k Kind) aboutStudy() bool { return k == KeepStudy || k == ReadStudy }

// checkStudies checks the editions of a study. Its run never moves on, and its one
// writer sends each edition under one request id until that is answered.
func (c *checker) checkStudies(calls []*Call) {
	calls = slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool { return !call.Kind.aboutStudy() })
	for _, call := range calls {
		switch {
		case call.Outcome == Broken || call.Outcome == Refused:
			c.broke(OnlyTime, "%v", call)
		case call.Outcome == Done && call.Kind == ReadStudy:
			c.checkEdition(call, calls)
		}
	}
}

func (c *checker) checkEdition(read *Call, calls []*Call) {
	known, sent := 0, 0
	for _, other := range calls {
		if other.Outcome == Done && other.Answered < read.Sent {
			known = max(known, other.Edition)
		}
		if other.Kind == KeepStudy && other.Sent <= read.Answered {
			sent = max(sent, other.Edition)
		}
	}
	if read.Edition < known {
		c.broke(Kept, "%v gives edition %d, and has lost edition %d", read, read.Edition, known)
	}
	if read.Edition > sent {
		c.broke(Kept, "%v gives edition %d, which nobody had sent", read, read.Edition)
	}
}
