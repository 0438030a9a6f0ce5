package journal

import (
	"maps"
	"slices"
)

// Stakes is what a real rollover's amendments have left to be judged later. The ledger reads no population, so the
// service works this out and brings all of it with each amendment. Nobody then has to go through the history again.
type Stakes struct {
	// Installs looked past when they came, since the last irreversible step. A corrected date may make one a promise.
	Installs []PastInstall `json:"installs,omitempty"`
	// Falls is in order. Added has, by seed, how many more users there are than at their fewest.
	// Both count from the last step whose reason answered for a Thin margin.
	Falls []Fall           `json:"falls,omitempty"`
	Added map[uint64]int64 `json:"added,omitempty"`
	// MeanUsers is the most that a mean resolver has had since then, before the last amendment.
	MeanUsers int64 `json:"mean_users,omitempty"`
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

// Thin is a go that does not stand within the gate's margin. Eased words what amendments have done to help it.
type Thin struct {
	Step  string   `json:"step"`
	Eased []string `json:"eased"`
	// Added and Prolonged are set if that includes more users, or a later end.
	Added     bool `json:"added,omitempty"`
	Prolonged bool `json:"prolonged,omitempty"`
}

// MeanUsers returns those of a mean resolver, rounded up.
func (r Run) MeanUsers() int64 { return (r.Users + r.Resolvers - 1) / max(r.Resolvers, 1) }

// Add takes the users that an amendment has gained on one seed, or lost if they are negative.
func (s *Stakes) Add(seed uint64, users int64) {
	s.Added = with(s.Added, seed, s.Added[seed]+users)
	maps.DeleteFunc(s.Added, func(_ uint64, added int64) bool { return added <= 0 })
}

// Stakes returns a copy of a run's. It is nil unless the run's last amendment brought them.
func (l *Ledger) Stakes(name string) (*Stakes, error) {
	return view(l, name, func(b *runRecord) *Stakes {
		if b.Stakes == nil {
			return nil
		}
		stakes := &Stakes{Installs: slices.Clone(b.Stakes.Installs), Falls: slices.Clone(b.Stakes.Falls)}
		stakes.Added, stakes.MeanUsers = b.Stakes.Added, b.Stakes.MeanUsers
		b.recallAdded(stakes)
		return stakes
	})
}

// AfterIrreversible returns what is left to be judged after such a step, whose reason may have answered for it all.
func (s *Stakes) AfterIrreversible(answered bool) *Stakes {
	switch {
	case s == nil:
		return nil
	case answered:
		return &Stakes{}
	}
	return &Stakes{Falls: s.Falls, Added: s.Added, MeanUsers: s.MeanUsers}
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
