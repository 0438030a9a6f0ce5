package traffic

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer/capture"
)

// Notes words what could not be read, or was left out.
func (t *Traffic) Notes() []string { return t.notes }

func (t *Traffic) notef(format string, args ...any) {
	t.notes = append(t.notes, fmt.Sprintf(format, args...))
}

// account sees to it that every file and site has counted once, or is named.
func (t *Traffic) account(files []File) error {
	bySite := map[string][]capture.Summary{}
	var others []string
	for i, file := range files {
		if summary := t.Files[i]; summary.File == "" {
			others = append(others, file.Path)
		} else {
			bySite[file.Site], t.notes = append(bySite[file.Site], summary), append(t.notes, summary.Notes()...)
		}
	}
	t.Files = slices.DeleteFunc(t.Files, func(s capture.Summary) bool { return s.File == "" })
	t.Lossy = slices.ContainsFunc(t.Files, func(s capture.Summary) bool { return s.Dropped > 0 })
	if others != nil {
		t.notef("Passed over what is not pcap, pcapng or dnstap: %s.", some(others))
	}
	for i := range t.Sites {
		site := &t.Sites[i]
		if err := site.cover(bySite[site.Name]); err != nil {
			return err
		}
		t.leaveOutServers(i, bySite[site.Name])
	}
	return refuseExtracts(t.Files, false)
}

// refuseExtracts looks for the same packets in any two files.
func refuseExtracts(files []capture.Summary, inPart bool) error {
	var samples []capture.Sample
	for _, file := range files {
		samples = append(samples, file.Sample)
	}
	extracts := capture.Extracts(samples, inPart)
	if len(extracts) == 0 {
		return nil
	}
	i := slices.Min(slices.Collect(maps.Keys(extracts)))
	return sameQueries(files[i], files[extracts[i]])
}

func sameQueries(file, other capture.Summary) error {
	return fault.BadInputf("the capture holds some of the same queries as %s", other.File).At(file.File, 0).
		WithFix("leave one out, or cut off the time that they share, as with `editcap -A`")
}

func some(names []string) string {
	const most = 5
	listed := strings.Join(display.First(names, most), ", ")
	if len(names) > most {
		listed += " and " + display.Count(len(names)-most) + " more"
	}
	return listed
}

// cover takes the site's time from the files that gave queries. It refuses a site without any.
func (s *Site) cover(files []capture.Summary) error {
	giving := slices.DeleteFunc(slices.Clone(files), func(file capture.Summary) bool { return file.Queries == 0 })
	if len(giving) == 0 {
		return s.whyEmpty(files)
	}
	for i, file := range giving {
		for _, other := range giving[:i] {
			if shareQueries(file, other) {
				return sameQueries(file, other)
			}
		}
		s.Covered = s.Covered.With(file.Covered)
		if file.HasTCP {
			s.withTCP = s.withTCP.With(file.Covered)
		}
	}
	return refuseExtracts(giving, true)
}

// shareQueries reports whether two files have just the same queries in some second. Two tools give a query slightly
// different times, but so does a client that repeats it. So without the same times, it takes several seconds.
func shareQueries(a, b capture.Summary) bool {
	const several = 3
	if a.Covered.Seconds(b.Covered[0].From, b.Covered.End()) == 0 {
		return false
	}
	alike, both := 0, 0
	for second, one := range a.Prints {
		other, known := b.Prints[second]
		if !known {
			continue
		}
		if one == other {
			return true
		}
		both++
		if one.Content == other.Content {
			alike++
		}
	}
	return alike >= several && 2*alike > both
}

func (s *Site) whyEmpty(files []capture.Summary) error {
	if files == nil {
		return fault.BadInputf("the folder of %s holds no pcap, pcapng or dnstap file", s.Name)
	}
	var sum capture.Summary
	for _, file := range files {
		if file.Broken != "" && file.Packets == 0 {
			return fault.BadInputf("the capture is %s before its first packet", file.Broken).At(file.File, 0)
		}
		sum.Packets += file.Packets
		sum.Malformed += file.Malformed
		sum.Unread += file.Unread
	}
	return fault.BadInputf("the captures of %s hold no DNS query in %s, of which %s malformed and %s for another "+
		"port, protocol or tunnel", cmp.Or(s.Name, "the root"), display.Plural(sum.Packets, "packet"),
		display.Count(sum.Malformed), display.Count(sum.Unread)).At(files[0].File, 0).
		WithFix("capture whole queries at the root's server, and give --port if it does not listen on 53; " +
			"leave out a site that nobody asks")
}

// leaveOutServers removes the sources that are a site's own server, whose capture also holds what its host looks up
// elsewhere. In each family, that is the address that is asked as a root is: without recursion, by several, and most.
func (t *Traffic) leaveOutServers(site int, files []capture.Summary) {
	const shared, iterated = 1, 2
	asked, likeRoot := map[capture.Address]int64{}, map[capture.Address]int{}
	for _, file := range files {
		for address, server := range file.Asked {
			asked[address] += server.Queries
			if server.Iterated {
				likeRoot[address] |= iterated
			}
			if server.Shared {
				likeRoot[address] |= shared
			}
		}
	}
	hasServer := map[bool]bool{}
	var further []string
	for _, address := range slices.SortedFunc(maps.Keys(asked), func(a, b capture.Address) int {
		return cmp.Or(likeRoot[b]-likeRoot[a], cmp.Compare(asked[b], asked[a]), bytes.Compare(a[:], b[:]))
	}) {
		i, asks := slices.BinarySearchFunc(t.Sources, address, func(s *Source, a capture.Address) int {
			return bytes.Compare(s.Address[:], a[:])
		})
		switch {
		case hasServer[address.Addr().Is6()]:
			further = append(further, address.Addr().String())
		case !asks || t.Sources[i].sites&(1<<site) == 0 || len(t.Sources) == 1:
		case t.Sources[i].Queries < asked[address] || likeRoot[address] == shared|iterated:
			t.notef("Left out %s, which is the server's own address.", address.Addr())
			t.Sources = slices.Delete(t.Sources, i, i+1)
		}
		hasServer[address.Addr().Is6()] = true
	}
	if further != nil {
		t.notef("Queries also went to %s, and count as the root's. If they are not, capture with a filter like "+
			"`(dst host SERVER and dst port 53) or (src host SERVER and src port 53)`.", some(further))
	}
}
