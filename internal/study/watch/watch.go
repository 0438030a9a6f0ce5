// Package watch holds the real root against the record of its rollover.
//
// It asks the servers that it is given, and no others. In captures of their traffic it looks for resolvers that have
// lost the root's keys, which give themselves away by asking for them again and again.
package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Watcher looks at the root again and again. It is not safe for concurrent use.
type Watcher struct {
	Run     string
	Servers []Server
	// Traffic may be nil.
	Traffic *traffic.Folder
	// Tags names keys, where the plan's are not real ones.
	Tags map[string]string
	// Now is the clock.
	Now func() time.Time
	// Connect lends the service for one use.
	Connect func(use func(context.Context, service.Service) error) error
	// Patience, unless zero, bounds each reading of the record. Fetching a population may take much longer.
	Patience time.Duration

	record *record
	known  directory
	// saved holds the looks of the last round that was saved, and savedAt is its time.
	saved   report.Watch
	savedAt time.Time
}

// A Round is one look at every server, and at the traffic.
type Round struct {
	Run string    `json:"run"`
	At  time.Time `json:"at"`
	// Step began the phase in which the record has the root.
	Step string `json:"step"`
	// OK is set if there is no departure.
	OK bool `json:"ok"`
	// GraceLeft is 0 outside a grace.
	GraceLeft int64    `json:"grace_left_seconds"`
	Answers   []Answer `json:"servers"`
	Traffic   *Traffic `json:"traffic,omitempty"`
	// Of and Looks are the finding that can be saved in the run.
	Of    journal.Position `json:"of"`
	Looks report.Watch     `json:"looks"`
	// Unread is set if the journal did not answer, so that the record is that of an earlier round.
	Unread bool     `json:"record_unread,omitempty"`
	Notes  []string `json:"notes"`
	// BadCapture is the error of a file that could not be read.
	BadCapture error `json:"-"`
}

func (r *Round) notef(format string, args ...any) {
	if note := fmt.Sprintf(format, args...); !slices.Contains(r.Notes, note) {
		r.Notes = append(r.Notes, note)
	}
}

// Look makes one round. Once it has read the record, it goes on while the journal is away.
// If some traffic cannot be read, it returns both that error and what the other sources show.
func (w *Watcher) Look(ctx context.Context) (*Round, error) {
	round := &Round{Run: w.Run, Notes: []string{}}
	if err := w.Connect(w.readRecord); w.record != nil && fault.KindOf(err) == fault.Unavailable {
		round.Unread = true
		round.notef("The journal does not answer, so this goes by the record as it was last read.")
	} else if err != nil {
		return nil, err
	}
	r, now := w.record, w.Now().UTC().Truncate(time.Second)
	round.At, round.Of = now, r.Position()
	round.Step = r.Phases[r.phase(now)].Step
	round.GraceLeft = max(r.plan.GraceEnd(r.phase(now))-max(r.second(now), 0), 0)
	if r.Saved < len(r.plan.Steps) && r.plan.Steps[r.Saved].At <= r.second(now) {
		next := r.plan.Steps[r.Saved]
		round.notef("The step %s was planned for %s, and is not saved.", next.ID, display.Time(r.plan.Time(next.At)))
	}

	answers, err := r.askAll(ctx, w.Servers, now)
	if err != nil {
		return nil, err
	}
	round.addAnswers(answers)
	round.doubtUnasked(r.Watch)
	if w.Traffic != nil {
		err = w.lookAtTraffic(ctx, round)
	}
	round.OK = !round.Looks.Departs()
	return round, err
}

func (r *Round) addAnswers(answers []Answer) {
	const mostKept = 16
	r.Answers = answers
	for pair := range slices.Chunk(answers, int(keyset.Transports)) {
		udp, tcp := pair[keyset.UDP], pair[keyset.TCP]
		if r.Looks.Of(udp.Site) < 0 {
			r.Looks = append(r.Looks, report.Look{Site: udp.Site, At: r.At})
		}
		look := &r.Looks[r.Looks.Of(udp.Site)]
		found := slices.Concat(look.Departures, departuresOf(udp, tcp))
		// Those that the next step explains come last, so that they crowd out no other.
		slices.SortStableFunc(found, func(a, b report.Departure) int { return cmp.Compare(a.Shows, b.Shows) })
		look.Departures = display.First(found, mostKept)
		for _, doubt := range slices.Concat(udp.Doubts, tcp.Doubts) {
			look.Unsure = true
			r.notef("%s", doubt)
		}
	}
}

// IsNews reports whether saving a round would tell the run anything: another outcome, or the same a day later.
// Jumps may come to matter later, so the first are news too, and other ones once an hour.
func (w *Watcher) IsNews(round *Round) bool {
	return slices.ContainsFunc(round.Looks, func(look report.Look) bool {
		i, stand := w.record.Watch.Of(look.Site), w.record.jumps
		otherJumps := look.Site == "" && look.Jumped != stand.list
		if i < 0 || otherJumps && (len(stand.jumps) == 0 || round.At.Sub(w.savedAt) >= time.Hour) {
			return true
		}
		saved := w.record.Watch[i]
		return !slices.ContainsFunc(w.saved, look.Equal) && look.Replaces(saved) &&
			(!look.DepartsLike(saved) || look.At.Sub(saved.At) >= 24*time.Hour)
	})
}

// ErrOvertaken says that a step, an amendment or other jumps came during a round, which must then be made again.
var ErrOvertaken = errors.New("the record changed while the root was held against it")

// Save enters a round in the run's journal, and returns what then stands there.
func (w *Watcher) Save(round *Round) (stands report.Watch, _ error) {
	err := w.Connect(func(ctx context.Context, svc service.Service) error {
		looks := slices.Clone(round.Looks)
		var blobs [][]byte
		if i := looks.Of(""); i >= 0 { // The list may be too long for a request.
			looks[i].List, blobs = nil, [][]byte{looks[i].List}
		}
		run, err := service.SendingFirst(ctx, svc, blobs, func() (journal.Run, error) {
			return svc.SaveWatch(ctx, service.WatchRequest{Run: w.Run, Of: round.Of, Looks: looks})
		})
		if err == nil {
			stands = run.Watch
			w.saved, w.savedAt = round.Looks, round.At
		}
		return err
	})
	if fault.CodeOf(err) == journal.ErrStale.Code {
		err = ErrOvertaken
	}
	return stands, err
}

// DiffersFrom reports whether a round has anything to say that an earlier one did not.
func (r *Round) DiffersFrom(earlier *Round) bool {
	return r.Step != earlier.Step || r.Unread != earlier.Unread ||
		!slices.EqualFunc(r.Looks, earlier.Looks, report.Look.DepartsLike) ||
		r.Traffic != nil && earlier.Traffic != nil && !slices.Equal(r.Traffic.Owners, earlier.Traffic.Owners)
}
