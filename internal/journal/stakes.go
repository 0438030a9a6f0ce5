package journal

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
)

// Stakes is what a real rollover's amendments have left to be judged later. The ledger reads no population, so the
// service works this out and brings all of it with each amendment. Nobody then has to go through the history again.
type Stakes struct {
	// Installs looked past when they came, since the last irreversible step. A corrected date may make one a promise.
	Installs []PastInstall `json:"installs,omitempty"`
	// Falls is in order, since the last irreversible step that gave a reason.
	Falls []Fall `json:"falls,omitempty"`
	// Resettings is only in commands of format 6, and names blobs that must stay with them.
	Resettings []Resetting `json:"resettings,omitempty"`
}

// A PastInstall is the last install that an amendment brought. It is no promise for as long as one of the
// first Steps, or some evidence that the run had with the Inputs, stands with a date that is no earlier.
type PastInstall struct {
	// At is in seconds from the plan's start.
	At     int64  `json:"at"`
	Steps  int    `json:"steps"`
	Inputs Inputs `json:"inputs"`
	// Witness is such evidence, once it has been needed.
	Witness *Evidence `json:"witness,omitempty"`
}

// A Fall names a blob that lists the resolvers which an amendment took users from, on one seed.
type Fall struct {
	Seed uint64 `json:"seed"`
	List string `json:"list"`
	// Explained is only in commands up to format 6, where it marked an amendment with a reason.
	Explained bool `json:"explained,omitempty"`
}

// LostUsers is a go whose failing and unknown resolvers have lost more Users than its margin.
type LostUsers struct {
	Step  string `json:"step"`
	Users int64  `json:"users"`
	// Largest is the id of the one that has lost the most.
	Largest string `json:"largest"`
}

// obstacle is empty for nil.
func (l *LostUsers) obstacle() string {
	if l == nil {
		return ""
	}
	return fmt.Sprintf("%s may be a go only because amendments took %s from resolvers that fail or are unknown "+
		"(the most from %s)", l.Step, display.Plural(l.Users, "user"), l.Largest)
}

// Stakes returns a copy of a run's. It is nil unless the run's last amendment brought them.
func (l *Ledger) Stakes(name string) (*Stakes, error) {
	return view(l, name, func(b *runRecord) *Stakes {
		if b.Stakes == nil {
			return nil
		}
		return &Stakes{Installs: slices.Clone(b.Stakes.Installs), Falls: slices.Clone(b.Stakes.Falls)}
	})
}

// AfterIrreversible returns what is left to be judged after such a step, which may have given a reason.
func (s *Stakes) AfterIrreversible(reason string) *Stakes {
	switch {
	case s == nil:
		return nil
	case strings.TrimSpace(reason) != "":
		return &Stakes{}
	}
	return &Stakes{Falls: s.Falls}
}

// FallsOn names the lists of the Falls on one seed.
func (s *Stakes) FallsOn(seed uint64) (lists []string) {
	for _, fall := range s.Falls {
		if fall.Seed == seed {
			lists = append(lists, fall.List)
		}
	}
	return lists
}

func (s *Stakes) lists() (hashes []string) {
	if s != nil {
		for _, fall := range s.Falls {
			hashes = append(hashes, fall.List)
		}
		for _, r := range s.Resettings {
			hashes = append(hashes, r.List)
		}
	}
	return hashes
}

func (b *runRecord) setStakes(stakes *Stakes) { b.Stakes = stakes }
