package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// resolver is one link of the trial: its folder, its clock and, while it runs, its process.
type resolver struct {
	*life
	program program
	order   *order
	zone    *zone.Zone
	address netip.Addr
	// position is its place among the trial's links.
	position int
	folder   string
	clock    *clock

	process *process
	// endSilence is set while the lab holds its port, to drop what arrives there.
	endSilence func()
	// cutOff is set if all its caches were off when this process was last probed.
	cutOff bool
	// hasState is set once its state folder has been filled, and protected while that is read-only.
	hasState, protected bool
	// holdDownEnds holds the dates at which its hold-downs may end, in order.
	holdDownEnds []time.Time
	history      History
}

func newResolver(o *order, index int, z *zone.Zone) (*resolver, error) {
	link := newLife(&o.Trial, o.Links[index])
	r := &resolver{
		life: link, program: programs[link.Program], order: o, zone: z,
		address: resolverAddress(index), folder: fmt.Sprintf("%s/%d", workFolder, index), position: index,
	}
	if err := errors.Join(addAddress(index), os.MkdirAll(r.folder, 0o700)); err != nil {
		return nil, err
	}
	var err error
	r.clock, err = newClock(r.path("clock"), o.Timeline.Start, link)
	return r, err
}

func (r *resolver) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(r.folder, name)
}

// stopIfDue switches it off if its schedule says so. It comes before the clock
// moves, so that a resolver does not see the moment at which it stops.
func (r *resolver) stopIfDue(now int64) {
	if r.advance(now) {
		r.stop()
	}
}

func (r *resolver) stop() {
	if r.process != nil {
		r.process.kill()
		r.process, r.cutOff = nil, false
	}
}

// start switches it on. A program that exits stays down until its next scheduled restart.
func (r *resolver) start(now int64) error {
	s := r.settings(now)
	for name, template := range r.program.files {
		if err := r.write(name, template, s); err != nil {
			return err
		}
	}
	if err := errors.Join(r.prepareState(s), r.protectState(now)); err != nil {
		return err
	}
	arguments := strings.Fields(r.program.arguments + " " + r.order.Release.Arguments[r.Program])
	command := exec.Command(filepath.Join(r.order.Unpacked, r.program.path), arguments...)
	command.Dir = r.folder
	command.Env = []string{"LD_PRELOAD=" + shimCopy, "ROLLCALL_CLOCK=" + r.path("clock"), "TZ=UTC"}
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	r.clock.page.nextAlarm.Store(math.MaxInt64)
	var err error
	r.process, err = startProcess(command, r.program.forks)
	return err
}

func (r *resolver) settings(now int64) *settings {
	s := &settings{
		Address: r.address, Root: rootAddresses(r.order.Timeline), ForwardFirst: r.ForwardFirst,
		EDNS: r.EDNS, MaxTTL: r.OwnMaxTTL(),
		Validates: r.Validation != population.Off, Permissive: r.Validation == population.Permissive,
		Automatic: r.automatic(),
		Anchors:   r.zone.Anchors(r.image), AsDS: r.AnchorsAsDS, Now: r.clock.reads(seconds(now)),
	}
	if r.order.Box != nil {
		s.Root = s.Root[:1]
	}
	for _, index := range r.Upstreams {
		s.Upstreams = append(s.Upstreams, resolverAddress(index))
	}
	s.Servers = s.Upstreams
	if len(s.Servers) == 0 {
		s.Servers = s.Root[:min(len(s.Root), len(OpenSites(r.order.Timeline)))]
	}
	if r.given != nil {
		s.Stored = r.stored(r.given)
	}
	return s
}

// stored returns the keys of a state that it is given. If that lists no accepted key, the image says what is trusted.
func (r *resolver) stored(state *population.Observation) []storedKey {
	accepted, _ := state.Shown()
	var stored []storedKey
	for _, l := range state.Learned {
		if l.Key&accepted == 0 {
			seen := r.clock.reads(seconds(l.PendingSince))
			stored = append(stored, storedKey{r.zone.Anchors(l.Key)[0], true, seen, seen.Add(seconds(holdDown))})
		}
	}
	longAgo := r.clock.reads(seconds(state.At - holdDown))
	for _, key := range r.zone.Anchors(accepted) {
		stored = append(stored, storedKey{key, false, longAgo, longAgo})
	}
	return stored
}

// prepareState fills its disk at the first start, after it has lost its state, and when it is given one.
func (r *resolver) prepareState(s *settings) error {
	var emptied []string
	switch {
	case !r.hasState || r.forgets:
		emptied = []string{"state", "cache"}
	case r.given != nil:
		emptied = []string{"state"}
	default:
		return nil
	}
	r.hasState, r.forgets = s.Validates || r.given != nil, false // Until it validates, it has no state but a given one.
	r.given = nil
	for _, name := range emptied {
		if err := errors.Join(os.RemoveAll(r.path(name)), os.Mkdir(r.path(name), 0o700)); err != nil {
			return err
		}
	}
	// BIND makes its own state from its configuration. The others need a copy of the image.
	if !s.Automatic || r.Program == "bind" && len(s.Stored) == 0 {
		return nil
	}
	return r.write(filepath.Join("state", r.program.stateFile), r.program.stateFile, s)
}

// protectState makes its state read-only once that is due, and writable again once it is mended.
func (r *resolver) protectState(now int64) error {
	readOnly := r.State == population.ReadOnly && now >= r.ReadOnlyFrom
	if !r.hasState || !readOnly && !r.protected {
		return nil
	}
	r.protected = readOnly
	mode := fs.FileMode(0o700)
	if readOnly {
		mode = 0o500
	}
	return filepath.WalkDir(r.path("state"), func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chmod(path, mode)) //nolint:gosec // Nobody else can write there meanwhile.
	})
}

func (r *resolver) write(name, template string, s *settings) error {
	text, err := s.render(template)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(r.path(name)), 0o700); err != nil {
		return err
	}
	return os.WriteFile(r.path(name), text, 0o600)
}

// probeNumber picks a name that it has not cached. Knot's cache survives a restart, and keeps
// what seems to come from the future, so there is another name for when the clock is wrong.
func (r *resolver) probeNumber(at int64) int {
	if r.clockOffset(at) != 0 {
		return MostLinks + r.position
	}
	return r.position
}

func (r *resolver) status() Status { return r.history.At(keyset.Never) }

// note records a probe's result, and reports whether it is news.
func (r *resolver) note(at int64, status Status) bool {
	if n := len(r.history); n > 0 && r.history[n-1].Status == status {
		return false
	}
	r.history = append(r.history, Change{at, status})
	return true
}
