package journal

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"unique"

	"github.com/zeebo/xxh3"
)

// A Summary is all that stays in memory of a run that is not in use. It has what the ledger asks of
// every run at once, so that neither a coordinator's poll nor a deletion has to read them all.
// It is never stored or changed. Its fields are those of the Run.
type Summary struct {
	Name, Parent, SeedOf string
	Background           bool
	Sweeps               []string

	createdBy               string
	actual, unfinished      bool
	created, version, epoch uint64
	remains                 Remains
	// populations has the hashes of all that the run has ever had, and plain those of its plans and lists.
	plain, populations []unique.Handle[string]
	// needs marks the records that it refers to, in its superseded entries too.
	needs []mark
}

// A mark stands for a key in an eighth of the room. Two keys with one mark would only keep something for too long.
type mark uint64

// Marks with these prefixes are for the key of a phase, and have no record of their own.
const (
	forecastPrefix = "forecast/" // It has a forecast.
	phasePrefix    = "phase/"    // Nodes may hold what they have computed for it.
)

func markOf(key string) mark { return mark(xxh3.HashString(key)) }

func (b *runRecord) summary() *Summary {
	s := &Summary{
		Name: b.Name, Parent: b.Parent, SeedOf: b.SeedOf, Background: b.Background, Sweeps: b.Sweeps,
		actual: b.Actual, created: b.Created, version: b.Version, epoch: b.Epoch,
		unfinished: b.Pending() || b.AwaitsMemory(),
		remains:    Remains{b.Seed, b.Resolvers, b.Users, b.CreatedAt}, needs: b.needs(), createdBy: b.CreatedBy,
	}
	var last Inputs
	for i := range b.Entries {
		entry := &b.Entries[i]
		if entry.Plan != last.Plan {
			s.plain = append(s.plain, unique.Make(entry.Plan))
		}
		if entry.Population != last.Population {
			s.populations = append(s.populations, unique.Make(entry.Population))
		}
		last = entry.Inputs
		for _, hash := range entry.Lists() {
			s.plain = append(s.plain, unique.Make(hash))
		}
	}
	for _, hash := range b.Stakes.lists() {
		s.plain = append(s.plain, unique.Make(hash))
	}
	return s
}

func (b *runRecord) needs() []mark {
	var marks []mark
	need := func(prefix string, names ...string) {
		for _, name := range names {
			marks = append(marks, markOf(prefix+name))
		}
	}
	for i := range b.Entries {
		if seal := b.Entries[i].Seal; seal != nil {
			need(attachmentPrefix, seal.Report, seal.SharesHash)
		}
	}
	need(attachmentPrefix, b.unchained()...)
	for _, phase := range b.Phases {
		if phase.Seal != nil {
			need(attachmentPrefix, phase.Seal.Report, phase.Seal.SharesHash)
			need(resultPrefix, phase.Key)
		}
		if phase.Forecast != nil {
			need(forecastPrefix, phase.Key)
		}
		if b.Alarm == "" {
			need(phasePrefix, phase.Key)
		}
	}
	slices.Sort(marks)
	return slices.Clone(slices.Compact(marks))
}

// unchained returns the hashes of the reports that a run names outside its entries. A nil run has none.
func (b *runRecord) unchained() (hashes []string) {
	if b == nil {
		return nil
	}
	for _, s := range b.Seeds {
		for _, phase := range s.Phases {
			if phase.Forecast != nil {
				hashes = append(hashes, phase.Forecast.Report)
			}
		}
	}
	for _, study := range b.Studies {
		hashes = append(hashes, study.Document)
	}
	return hashes
}

// needs holds what some runs refer to.
type needs struct {
	plain, populations map[string]bool
	marks              map[mark]bool
}

func needsOf(runs map[string]*Summary) needs {
	n := needs{map[string]bool{}, map[string]bool{}, map[mark]bool{}}
	for _, s := range runs {
		for _, hash := range s.plain {
			n.plain[hash.Value()] = true
		}
		for _, hash := range s.populations {
			n.populations[hash.Value()] = true
		}
		for _, m := range s.needs {
			n.marks[m] = true
		}
	}
	return n
}

func (n needs) has(key string) bool { return n.marks[markOf(key)] }

// split parts the named runs from all the others.
func (l *Ledger) split(names []string) (named, others map[string]*Summary) {
	named, others = map[string]*Summary{}, maps.Clone(l.runs)
	for _, name := range names {
		if s := others[name]; s != nil {
			named[name] = s
			delete(others, name)
		}
	}
	return named, others
}

func (l *Ledger) oldestFirst() []*Summary {
	return slices.SortedFunc(maps.Values(l.runs), func(a, b *Summary) int { return cmp.Compare(a.created, b.created) })
}

// Summaries returns those of all runs, oldest first.
func (l *Ledger) Summaries() []*Summary {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.oldestFirst()
}

// Inputs returns the hashes of the blobs that the run names: those that name no others, and its manifests.
func (s *Summary) Inputs() (plain, populations [][32]byte) {
	return parseHashes(s.plain), parseHashes(s.populations)
}

// parseHashes leaves out what is no hash.
func parseHashes(hashes []unique.Handle[string]) (sums [][32]byte) {
	for _, hash := range hashes {
		if sum, ok := parseHash(hash.Value()); ok {
			sums = append(sums, sum)
		}
	}
	return sums
}

// RunsOf yields the runs that have a population now.
func (l *Ledger) RunsOf(population string) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		handle := unique.Make(population)
		for _, s := range l.Summaries() {
			if !slices.Contains(s.populations, handle) {
				continue
			}
			if run, err := l.Run(s.Name); err == nil && run.Population == population && !yield(run) {
				return
			}
		}
	}
}
