package rig

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/lab/zone"
)

//go:embed shim/clock.c
var shimSource string

// ErrStopped marks a trial that began and could not be finished.
var ErrStopped = errors.New("the trial stopped")

// Rig runs trials, each on a processor of its own. It is safe for concurrent use.
type Rig struct {
	equipment      Equipment
	freeProcessors chan int
}

// Equipment is what every trial needs.
type Equipment struct {
	// Unpacked is a folder of unpacked Debian packages, or empty for the installed ones.
	Unpacked string
	Release  Release
	Keyring  zone.Keyring
	// Shim is the compiled clock library.
	Shim []byte
}

// order is what the sandbox is told.
type order struct {
	Equipment
	Trial
	Processor int
}

// New builds the clock library. The unpacked folder is one that .ci/install-resolvers has filled, or empty.
func New(ctx context.Context, unpacked string, keyring zone.Keyring) (*Rig, error) {
	allowed, err := processors()
	if err != nil {
		return nil, err
	}
	r := &Rig{freeProcessors: make(chan int, len(allowed))}
	r.equipment = Equipment{Release: FindRelease(unpacked), Keyring: keyring}
	for _, i := range rand.Perm(len(allowed)) { // Two labs on one machine should not begin on the same.
		r.freeProcessors <- allowed[i]
	}
	r.equipment.Shim, err = compileShim(ctx)
	if err == nil && unpacked != "" {
		r.equipment.Unpacked, err = filepath.Abs(unpacked)
	}
	return r, err
}

// Release returns the release whose programs it runs.
func (r *Rig) Release() Release { return r.equipment.Release }

// Keyring returns the keys that the resolvers get their anchors from.
func (r *Rig) Keyring() zone.Keyring { return r.equipment.Keyring }

func compileShim(ctx context.Context) ([]byte, error) {
	if _, err := exec.LookPath("cc"); err != nil {
		return nil, fault.BadInputf("the lab needs a C compiler to build the resolvers' clock").
			WithFix("run: apt-get install gcc libc6-dev")
	}
	folder, err := os.MkdirTemp("", "rollcall-lab")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(folder) }()
	library := filepath.Join(folder, "clock.so")
	compile := exec.CommandContext(ctx, "cc", "-O2", "-shared", "-fPIC", "-pthread", "-o", library, "-x", "c", "-")
	compile.Stdin = strings.NewReader(shimSource)
	if output, err := compile.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building the resolvers' clock: %w\n%s", err, output)
	}
	return os.ReadFile(library)
}

// Require says how to get a program that the trial needs, if one is missing.
func (r *Rig) Require(trial Trial) error {
	for _, link := range trial.Links {
		if err := r.require(link.Program); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rig) require(name string) error {
	p, ok := programs[name]
	if !ok {
		return fault.BadInputf("the lab has no real program for %q", name).
			WithFix("use one of %s", strings.Join(Programs(), ", "))
	}
	if _, err := os.Stat(filepath.Join(r.equipment.Unpacked, p.path)); err != nil {
		return fault.BadInputf("%s is missing: there is no %s", name, filepath.Join(r.equipment.Unpacked, p.path)).
			WithFix("run `sh .ci/install-resolvers DIR` and pass --programs DIR, which starts no daemon; "+
				"or install Debian's package %s, which may start one", p.debian)
	}
	return nil
}

// Run returns each link's history, and a log of what the root and the resolvers did.
func (r *Rig) Run(ctx context.Context, trial Trial) (histories []History, log []byte, err error) {
	if err := cmp.Or(r.Require(trial), r.equipment.Keyring.Prepare(trial.Timeline)); err != nil {
		return nil, nil, err
	}
	// A file, because a pipe would wake this process for every line.
	logFile, err := os.CreateTemp("", "rollcall-lab")
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = os.Remove(logFile.Name()) }()
	defer logFile.Close()
	histories, err = r.runInSandbox(ctx, trial, logFile)
	log, readErr := os.ReadFile(logFile.Name())
	if _, stopped := errors.AsType[*exec.ExitError](err); stopped {
		err = fmt.Errorf("%w: %s", ErrStopped, lastLine(string(log)))
	}
	return histories, log, cmp.Or(ctx.Err(), err, readErr)
}

func (r *Rig) runInSandbox(ctx context.Context, trial Trial, log *os.File) (histories []History, err error) {
	processor := <-r.freeProcessors
	defer func() { r.freeProcessors <- processor }()
	var in, out bytes.Buffer
	if err := gob.NewEncoder(&in).Encode(order{r.equipment, trial, processor}); err != nil {
		return nil, err
	}
	command := sandboxCommand(ctx)
	command.Stdin = &in
	command.Stdout = &out
	command.Stderr = log
	if err := command.Start(); err != nil {
		return nil, fault.Refusedf("cannot isolate the resolvers in namespaces of their own: %v", err).
			WithFix("run the lab where unprivileged user namespaces are allowed; `unshare -Urnm true` tests that")
	}
	if err := command.Wait(); err != nil {
		return nil, err
	}
	err = gob.NewDecoder(&out).Decode(&histories)
	return histories, err
}

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}
