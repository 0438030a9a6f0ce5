package traffic

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/keyset"
)

const (
	// jumpFactor is how many times its usual rate a source must reach. It is also the fewest queries that make a
	// jump, unless the source's own signal shows why it asks.
	jumpFactor = 10
	// oneFetch is how many queries a healthy resolver may send together, as at its start.
	oneFetch = 3
	// StaleAfter is how many seconds may pass before a capture is no news of the present.
	StaleAfter = 2 * input.Hour
)

// windows are the last stretches of the captures in which queries are counted. A program that fails quietly, with
// a query an hour, shows only in the longer.
var windows = [...]int64{input.Hour, input.Day}

// A Jump is a source that asks for the key set far more often than it did.
type Jump struct {
	Address netip.Addr `json:"address"`
	// Queries came within so many Seconds of capture. Both are zero for a saved jump that is only carried on.
	Queries int64 `json:"queries"`
	Seconds int64 `json:"seconds"`
	// UsualPerDay is its rate before, or that of a healthy resolver if that is more.
	UsualPerDay float64 `json:"usual_per_day"`
	// LacksSigner is set if it has signalled keys of which none signs.
	LacksSigner bool `json:"lacks_signer"`
	// At is the last second at which it was loud.
	At     int64  `json:"at"`
	Places Places `json:"places"`
}

// Jumps is what a folder's captures show at their end.
type Jumps struct {
	// Until is their last second, or 0 if they have no query.
	Until int64
	// Sources counts those that asked for the keys in the longest window.
	Sources int
	// Jumps has the most queries first.
	Jumps []Jump
	Notes []string
	// Unread is the error of a file that could not be read. The others still count.
	Unread error
	// Partial is set if they prove no calm: a file is unread, one of the last day lacks packets or was mostly passed
	// over, a place's end long before the others', or their end is ahead of the clock.
	Partial bool
}

// A Zone is what a search for jumps must know of the root.
type Zone struct {
	// Changes has the times at which its keys changed, in order.
	Changes []int64
	TTL     int64
	// Signers has the tags of the keys that sign the key set, if they are known.
	Signers []uint16
	// Now is the second that its clock shows.
	Now int64
	// Standing has the jumps that a record still holds against it, one for each source.
	Standing []Jump
}

// leastRate is the lowest that counts as usual, in queries a second.
func (z Zone) leastRate() float64 { return 2 / float64(z.TTL) }

func (z Zone) lacksSigner(signal *string) bool {
	has := func(tag uint16) bool { return strings.Contains(*signal, fmt.Sprintf("-%04x", tag)) }
	return signal != nil && z.Signers != nil && !slices.ContainsFunc(z.Signers, has)
}

// A search is one for jumps.
type search struct {
	Zone
	files []*counted
	// era is the last, and firstSlot and captured say where each window begins and how many of its seconds there are.
	era       uint8
	firstSlot [len(windows)]uint32
	captured  [len(windows)]int64
	// before has the captured seconds of each earlier era. Until the first change, that is the time before the windows.
	before []int64
}

// Jumps reads what is new, and searches all of it.
func (f *Folder) Jumps(ctx context.Context, zone Zone) (*Jumps, error) {
	defer func() {
		if ctx.Err() != nil { // Memory may be short, and the next round needs some to ask the servers.
			f.files = nil
		}
	}()
	if err := f.refresh(ctx, zone.Changes); err != nil {
		return nil, err
	}
	files, copies := withoutCopies(f.files)
	// A wrong date takes the windows away from the other packets. So a jump counts if it shows with all the dates,
	// without each file's outermost, without the files whose clocks are ahead, or without the last if those are slight.
	result := zone.jumpsIn(files, wholeTime)
	result.Notes = copies
	var timely []*counted
	var ahead []string
	for _, file := range files {
		result.Notes, result.Unread = append(result.Notes, file.Notes()...), cmp.Or(result.Unread, file.unread)
		garbled := file.isGarbled() || file.Broken != "" && file.Covered.End()+2*slotSeconds < result.Until
		result.Partial = result.Partial || file.unread != nil ||
			garbled && (file.Covered == nil || file.Covered.End() > result.Until-input.Day)
		if file.Queries > 0 && steadyTime(file).End() > zone.Now+2*slotSeconds {
			ahead = append(ahead, fmt.Sprintf("The clock of %s is ahead.", file.path))
		} else {
			timely = append(timely, file)
		}
	}
	result.Partial = result.Partial || result.Until > zone.Now+2*slotSeconds
	if slices.ContainsFunc(files, mayHaveStrays) {
		result.add(zone.jumpsIn(files, steadyTime))
	}
	if ahead != nil {
		if own := zone.jumpsIn(timely, steadyTime); own.Until > 0 {
			result.add(own)
			result.Notes = append(result.Notes, ahead...)
		}
	}
	if solid := zone.withoutSlightEnd(timely); len(solid) < len(timely) {
		result.add(zone.jumpsIn(solid, steadyTime))
	}
	provesCalm := !result.Partial
	result.addBehind(zone, timely)
	locate(result.Jumps, files)
	for i, jump := range result.Jumps { // A fast clock must not put off the evidence that ends it.
		result.Jumps[i].At = min(jump.At, zone.Now)
	}
	result.addStanding(zone, files, provesCalm)
	slices.SortFunc(result.Jumps, func(a, b Jump) int {
		return cmp.Or(cmp.Compare(b.Queries, a.Queries), a.Address.Compare(b.Address))
	})
	return result, nil
}

func (c *counted) isGarbled() bool {
	return c.Malformed+c.Incomplete > c.Queries || c.Queries == 0 && c.Unread > 0 || c.Dropped > 0
}

// addBehind searches the captures of each place by themselves, if they end before the others. Its clock may be slow,
// or its captures may have stopped. Either way the others are no news of it, so they prove no calm.
func (j *Jumps) addBehind(zone Zone, files []*counted) {
	defer func(until int64) { j.Until = until }(j.Until)
	files = slices.DeleteFunc(slices.Clone(files), func(file *counted) bool { return file.Queries == 0 })
	slices.SortFunc(files, byEnd)
	byPlace, searched := map[string][]*counted{}, map[string]int{}
	for _, file := range slices.Backward(files) {
		place, until := file.place(), files[len(files)-1].steady.End()
		if byPlace[place] == nil {
			byPlace[place] = filesOf(place, files)
		}
		atOnce := file.atOnce(byPlace[place])
		if atOnce <= searched[place] {
			continue
		}
		searched[place] = atOnce
		end := Places{place: atOnce}.captured(files).End()
		if end+2*slotSeconds >= min(until, zone.Now) {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(byPlace[place]), func(c *counted) bool { return c.steady.End() > end })
		if len(own) == 0 {
			continue
		}
		j.add(zone.jumpsIn(own, steadyTime))
		if end+StaleAfter < until {
			j.Partial = true
			j.Notes = append(j.Notes, fmt.Sprintf("%s ends %s before the others, and no later capture follows it. "+
				"Check that host's clock, or remove the file.", own[len(own)-1].path, display.Duration(until-end)))
		}
	}
}

func byEnd(a, b *counted) int { return cmp.Compare(a.steady.End(), b.steady.End()) }

// withoutSlightEnd leaves out the files that end after another since the zone's last change, if together they have
// one source, or at most half of its own. They may hold only stray dates, and could not show that its jumps are over.
func (z Zone) withoutSlightEnd(files []*counted) []*counted {
	files = slices.Clone(files)
	slices.SortFunc(files, byEnd)
	solid, later := files, 0
	for i, file := range slices.Backward(files) {
		end := file.steady.End()
		isEarlier := file.Queries > 0 && end+slotSeconds < files[len(files)-1].steady.End()
		if isEarlier && later <= max(file.sources/2, 1) && eraOf(z.Changes, end-1) == eraOf(z.Changes, z.Now) {
			solid = files[:i+1]
		}
		later += file.sources
	}
	return solid
}

// withoutCopies keeps one of the files that hold the same queries, and has a note for each of the others.
func withoutCopies(all []*counted) (files []*counted, notes []string) {
	byDigest := map[uint64]string{}
	samples := make([]capture.Sample, len(all))
	for i, file := range all {
		if file.unread == nil {
			samples[i] = file.Sample
		}
	}
	extracts := capture.Extracts(samples, true)
	for i, file := range all {
		if whole, is := extracts[i]; is && all[whole].Digest != file.Digest {
			notes = append(notes, fmt.Sprintf("What %s shares with %s counts twice.", file.path, all[whole].path))
		}
		if first, known := byDigest[file.Digest]; known && file.Queries > 0 && file.unread == nil {
			notes = append(notes, fmt.Sprintf("Passed over %s, which is a copy of %s.", file.path, first))
			continue
		}
		files, byDigest[file.Digest] = append(files, file), file.path
	}
	return files, notes
}

// add takes in the jumps that only an earlier end shows.
func (j *Jumps) add(earlier *Jumps) {
	known := map[netip.Addr]bool{}
	for _, jump := range j.Jumps {
		known[jump.Address] = true
	}
	had := len(j.Jumps)
	for _, jump := range earlier.Jumps {
		if !known[jump.Address] {
			j.Jumps = append(j.Jumps, jump)
		}
	}
	if len(j.Jumps) > had {
		j.Until, j.Sources = earlier.Until, max(j.Sources, earlier.Sources)
	}
}

func (z Zone) jumpsIn(files []*counted, timeOf func(*counted) capture.Coverage) *Jumps {
	result, s := &Jumps{}, search{Zone: z, files: files}
	var covered capture.Coverage
	for _, file := range files {
		if file.Queries > 0 {
			covered = append(covered, timeOf(file)...)
		}
	}
	if covered == nil {
		return result
	}
	covered = keyset.Merge(covered)
	result.Until = covered.End() - 1
	s.divide(covered)
	found, sources := make([][]Jump, parts()), make([]int, parts())
	parallel.For(len(found), func(part int) { found[part], sources[part] = s.among(part) })
	for part := range found {
		result.Jumps, result.Sources = append(result.Jumps, found[part]...), result.Sources+sources[part]
	}
	for i, jump := range result.Jumps {
		result.Jumps[i].At = min(jump.At, result.Until)
	}
	return result
}

// wholeTime passes over a date that is weeks from all others.
func wholeTime(file *counted) capture.Coverage {
	kept := slices.DeleteFunc(slices.Clone(file.Covered), func(s keyset.Span) bool { return s.To == s.From+1 })
	if len(kept) == 0 {
		return file.Covered
	}
	return kept
}

func steadyTime(file *counted) capture.Coverage { return file.steady }

// withoutStrays is wholeTime from the file's first query to its last. Of the seconds with queries, it leaves out up to
// one in a hundred at each end, and at least one, if a pause sets them apart.
func withoutStrays(file *counted) (steady capture.Coverage) {
	seconds := slices.Sorted(maps.Keys(file.Prints))
	first, last := 0, len(seconds)-1
	for i := 1; i <= max(len(seconds)/100, 1) && 2*i < len(seconds); i++ {
		if seconds[i]-seconds[i-1] > slotSeconds {
			first = i
		}
		if j := len(seconds) - 1 - i; seconds[j+1]-seconds[j] > slotSeconds {
			last = j
		}
	}
	for _, span := range wholeTime(file) {
		if last >= 0 && span.From <= int64(seconds[last]) && int64(seconds[first]) < span.To {
			span.From, span.To = max(span.From, int64(seconds[first])), min(span.To, int64(seconds[last])+1)
			steady = append(steady, span)
		}
	}
	if steady == nil {
		return wholeTime(file)
	}
	return steady
}

func mayHaveStrays(file *counted) bool {
	return wholeTime(file).Total() > steadyTime(file).Total()+slotSeconds
}

func (s *search) divide(covered capture.Coverage) {
	era := eraOf(s.Changes, covered.End()-1)
	starts := append([]int64{0}, s.Changes[:era]...)
	s.era = uint8(era)
	for w, length := range windows {
		s.firstSlot[w] = uint32(max(covered.End()-length, 0) / slotSeconds)
		s.captured[w] = covered.Seconds(max(int64(s.firstSlot[w])*slotSeconds, starts[era]), keyset.Never)
	}
	if era == 0 {
		starts = append(starts, int64(s.firstSlot[len(windows)-1])*slotSeconds)
	}
	for i := 1; i < len(starts); i++ {
		s.before = append(s.before, covered.Seconds(starts[i-1], starts[i]))
	}
}

// queries counts by transport. A fetch that turns to TCP is in both.
type queries [keyset.Transports]int64

func (q *queries) add(c *count) {
	for over, n := range c.queries {
		q[over] += int64(n)
	}
}

func (q queries) tries() int64 { return slices.Max(q[:]) }

func (s *search) each(part int, visit func(c *count, recent bool)) {
	for _, file := range s.files {
		for i := range file.parts[part] {
			c := &file.parts[part][i]
			visit(c, c.era >= s.era && c.number >= s.firstSlot[len(windows)-1])
		}
	}
}

// latest is what a source sent in each window.
type latest struct {
	queries [len(windows)]queries
	last    count
}

func (s *search) latestOf(part int) map[capture.Address]latest {
	all := map[capture.Address]latest{}
	s.each(part, func(c *count, recent bool) {
		if !recent {
			return
		}
		sent := all[c.source]
		sent.last.follow(c)
		for w := range windows {
			if c.number >= s.firstSlot[w] {
				sent.queries[w].add(c)
			}
		}
		all[c.source] = sent
	})
	return all
}

// among returns the jumps in one part of the sources, and how many of those asked lately.
func (s *search) among(part int) (jumps []Jump, sources int) {
	lately, earlier := s.latestOf(part), map[capture.Address][]queries{}
	for source, sent := range lately {
		if sent.queries[len(windows)-1].tries() > oneFetch {
			earlier[source] = make([]queries, len(s.before))
		}
	}
	s.each(part, func(c *count, recent bool) {
		if sums := earlier[c.source]; int(c.era) < len(sums) && !recent {
			sums[c.era].add(c)
		}
	})
	for source, sums := range earlier {
		sent := lately[source]
		seen, lacks := s.usual(sums), s.lacksSigner(sent.last.signal)
		usual := seen
		if lacks { // Then it may have been failing in all the captures.
			usual = min(usual, s.usual(nil))
		}
		for w, sum := range sent.queries {
			if float64(sum.tries()) < jumpFactor*usual*float64(s.captured[w]) {
				continue
			}
			if sum.tries() >= jumpFactor || lacks && sum.tries() > oneFetch {
				// A busy source never gets down to a guess. Any rate will do against which this is a jump.
				highest := float64(sum.tries()) / float64(jumpFactor*max(s.captured[w], 1))
				usual = max(usual, min(seen, highest))
				jumps = append(jumps, Jump{
					Address: source.Addr(), Queries: sum.tries(), Seconds: s.captured[w],
					UsualPerDay: usual * float64(input.Day), LacksSigner: lacks, At: int64(sent.last.last),
				})
				break
			}
		}
	}
	return jumps, len(lately)
}

// usual returns a source's queries a second in the quietest era in which it asked, since one that an earlier step
// stranded has been loud ever since. It is at least two a TTL, and one an hour unless the captures show less.
func (s *search) usual(eras []queries) float64 {
	rate := func(era int) float64 {
		seconds := s.before[era]
		seen := float64(eras[era].tries()-oneFetch) / float64(max(seconds, 1))
		return max(seen, float64(max(eras[era].tries(), 1))/float64(max(seconds, input.Hour)), s.leastRate())
	}
	var rates []float64
	for era := range eras {
		if eras[era].tries() > 0 {
			rates = append(rates, rate(era))
		}
	}
	if rates == nil {
		return max(1/float64(input.Hour), s.leastRate())
	}
	return slices.Min(rates)
}
