package service

import (
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/population"
)

// scans remembers what took a pass over all rows of an inventory. A sweep, a moved date or a corrected one brings the
// same rows again.
type scans struct {
	verified     *memo.Memo[population.Reading, struct{}]
	lastObserved *memo.Memo[seededReading, int64]
}

type seededReading struct {
	population.Reading
	seed uint64
}

func newScans() scans {
	const kept = 256
	return scans{memo.New[population.Reading, struct{}](kept), memo.New[seededReading, int64](kept)}
}

// verify returns the first error in any of a draft's rows.
func (s scans) verify(d draft, roster *population.Roster, seed uint64) error {
	_, err := s.verified.Get(roster.Reading(), func() (_ struct{}, err error) {
		if d.update == nil {
			return struct{}{}, roster.Verify()
		}
		_, err = d.update.difference(seed)
		return struct{}{}, err
	})
	return err
}

// findLastObserved returns the latest date of anybody's evidence in a draft, on a seed.
func (s scans) findLastObserved(d draft, roster *population.Roster, seed uint64) (int64, error) {
	key := seededReading{roster.Reading(), seed}
	if d.update != nil && d.update.isRepeat {
		return d.update.lastObserved, nil
	}
	if d.update != nil {
		difference, err := d.update.difference(seed)
		if err != nil {
			return 0, err
		}
		if last, known := difference.LastObserved(d.update.lastObserved); known {
			if len(d.seeds) == 0 { // Otherwise it may be that of another seed.
				s.lastObserved.Put(key, last)
			}
			return last, nil
		}
	}
	return s.lastObserved.Get(key, roster.LastObserved)
}
