package rig

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"halvard.example/rollcall/internal/fault"
	"halvard.example/rollcall/internal/lab/zone"
)

//go:embed shim/clock.c
var shimSource string

// Rig runs trials. It is safe for concurrent use.
type Rig struct {
	// Unpacked is a folder of unpacked Debian packages, or empty for the installed ones.
	Unpacked string
	Keyring  zone.Keyring
	// Shim is the compiled clock library.
	Shim []byte
}

// order is what the sandbox is told.
type order struct {
	Rig
	Trial
}

// New builds the clock library. The unpacked folder is one that .ci/install-resolvers has filled, or empty.
func New(ctx context.Context, unpacked string, keyring zone.Keyring) (*Rig, error) {
	shim, err := compileShim(ctx)
	if err == nil && unpacked != "" {
		unpacked, err = filepath.Abs(unpacked)
	}
	return &Rig{Unpacked: unpacked, Keyring: keyring, Shim: shim}, err
}

func compileShim(ctx context.Context) ([]byte, error) {
	if _, err := exec.LookPath("cc"); err != nil {
		return nil, fault.BadInputf("the lab needs a C compiler to build the resolvers' clock").
			WithFix("run: apt-get install gcc libc6-dev")
	}
	folder, err := os.MkdirTemp("", "rollcall-lab")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	library := filepath.Join(folder, "clock.so")
	compile := exec.CommandContext(ctx, "cc", "-O2", "-shared", "-fPIC", "-pthread", "-o", library, "-x", "c", "-")
	compile.Stdin = strings.NewReader(shimSource)
	if output, err := compile.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building the resolvers' clock: %w\n%s", err, output)
	}
	return os.ReadFile(library)
}

// Require says how to get a program, if it is missing.
func (r *Rig) Require(name string) error {
	p, ok := programs[name]
	if !ok {
		return fault.BadInputf("the lab has no real program for %q", name).
			WithFix("use one of %s", strings.Join(Programs(), ", "))
	}
	if _, err := os.Stat(filepath.Join(r.Unpacked, p.path)); err != nil {
		return fault.BadInputf("%s is missing: there is no %s", name, filepath.Join(r.Unpacked, p.path)).
			WithFix("run `sh .ci/install-resolvers DIR` and pass --programs DIR, which starts no daemon; "+
				"or install Debian's package %s, which may start one", p.debian)
	}
	return nil
}

// Run returns each link's history, and a log of what the root and the resolvers did.
func (r *Rig) Run(ctx context.Context, trial Trial) (histories []History, log []byte, err error) {
	for _, link := range trial.Chain {
		if err := r.Require(link.Program); err != nil {
			return nil, nil, err
		}
	}
	command, err := sandboxCommand(ctx)
	if err != nil {
		return nil, nil, err
	}
	var in, out, errs bytes.Buffer
	if err := gob.NewEncoder(&in).Encode(order{*r, trial}); err != nil {
		return nil, nil, err
	}
	command.Stdin, command.Stdout, command.Stderr = &in, &out, &errs
	if err := command.Start(); err != nil {
		return nil, nil, errors.Join(ctx.Err(), fault.Refusedf("cannot isolate the resolvers in namespaces of their own: %v", err).
			WithFix("run the lab where unprivileged user namespaces are allowed; `unshare -Urnm true` tests that"))
	}
	if err := command.Wait(); err != nil {
		return nil, errs.Bytes(), errors.Join(ctx.Err(), fmt.Errorf("the trial stopped: %s", lastLine(errs.String())))
	}
	err = gob.NewDecoder(&out).Decode(&histories)
	return histories, errs.Bytes(), err
}

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}
