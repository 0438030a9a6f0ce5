package observe_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/watch"
	"halvard.example/rollcall/report"
)

var drawnRecords = flag.Uint64("records", 20, "how many records to write in several orders")

// A write is one of a record's, which has its own day.
type write struct {
	words string
	save  func(record)
}

const bankAt, shopAt, cafeAt, newAt = "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"

// drawWrite takes the record before any write, from which a posted finding comes.
func drawWrite(first record, random *rand.Rand, date int) write {
	oneOf := func(values ...string) string { return values[random.IntN(len(values))] }
	host, at := oneOf(bankAt, shopAt, cafeAt, newAt), time.Date(2027, 6, date, 0, 0, 0, 0, time.UTC)
	line := host + " " + oneOf("1", "1,2")
	switch random.IntN(10) {
	case 0:
		plan := servicetest.Text(servicetest.Plan + "limits: {users_failing: 10%}")
		return write{"a higher limit", func(r record) { r.amend(service.AmendRequest{Plan: plan}) }}
	case 1, 2, 3:
		rows := oneOf("id,users\n"+newAt+",50000\n", "id,updates,observed_at\n"+bankAt+",manual,2027-04-02\n",
			"id,anchors\n"+bankAt+",K1 K2\n",
			fmt.Sprintf("id,learned,observed_at\n%s,K1 K2,2027-06-%02d\n", oneOf(shopAt, cafeAt), date))
		return write{rows, updating(rows)}
	case 4:
		look := report.Look{Site: oneOf("", "north"), At: at}
		look.Departures = []report.Departure{{Kind: "keys", Message: fmt.Sprint(date)}}[random.IntN(2):]
		if look.Site == "" {
			return write{fmt.Sprint(date, " a calm capture"), func(r record) { r.capture(at, host, 1) }}
		}
		return write{fmt.Sprint(look), func(r record) {
			of := r.Compute(r.T, "r").Position()
			must.Have(r.SaveWatch(r.Context(), service.WatchRequest{Run: "r", Of: of, Looks: report.Watch{look}}))
		}}
	case 5:
		return write{fmt.Sprint(date, " a jump of ", host), func(r record) { r.capture(at, host, 60) }}
	case 6:
		found := first.compareIn(nil, june(date, line))
		return write{fmt.Sprint(date, " posted ", line), func(r record) { r.postFinding(found) }}
	}
	return write{fmt.Sprint(date, " ", line), func(r record) { r.save(june(date, line)) }}
}

// settled returns the objections, and those once each posted finding has its log. Until then, one that an update
// follows cannot be checked again, so a record that has both may differ in that objection.
func (r record) settled(writes []write) string {
	var logs []string
	for _, w := range writes {
		if date, line, posted := strings.Cut(w.words, " posted "); posted {
			logs = append(logs, june(must.Have(strconv.Atoi(date)), line))
		}
	}
	first := r.allObjections()
	if slices.ContainsFunc(writes, func(w write) bool { return strings.HasPrefix(w.words, "id,") }) {
		first = slices.DeleteFunc(first, func(o string) bool { return strings.Contains(o, "has its log") })
	}
	for _, log := range slices.Sorted(slices.Values(logs)) {
		r.save(log)
	}
	return withoutTurns(first) + "; with the logs: " + withoutTurns(r.allObjections())
}

func withoutTurns(all report.Objections) string {
	objections := all.String()
	if strings.Contains(objections, "not routine") { // Only one that follows the bad news also turns a phase.
		return turned.ReplaceAllString(objections, "")
	}
	return objections
}

// capture saves a look at an hour of traffic, in which a host fetches the keys so many times.
func (r record) capture(from time.Time, host string, fetches int) {
	packets := []capturetest.Packet{capturetest.Fetch(from, "198.51.100.1")}
	for i := range fetches {
		packets = append(packets, capturetest.Fetch(from.Add(time.Hour-time.Duration(i)*time.Minute), host))
	}
	w := watch.Watcher{
		Run: "r", Traffic: &traffic.Folder{Path: r.TempDir(), Ports: []uint16{53}},
		Now:     func() time.Time { return from.Add(time.Hour) },
		Connect: func(use func(context.Context, service.Service) error) error { return use(r.Context(), r.Cluster) },
	}
	must.Have(0, os.WriteFile(filepath.Join(w.Traffic.Path, "a.pcap"), capturetest.As("pcap", packets...), 0o600))
	must.Have(w.Save(must.Have(w.Look(r.Context()))))
}

// An older look that finds the very same departure changes only this, and leaves the seal.
var firstSeen = regexp.MustCompile(`from the record on [-0-9: ]+`)

var turned = regexp.MustCompile(`an amendment turned [a-z, ]+ into a go, and `)

// A saved lag outlasts any amendment, but a lack that the forecast already has makes none. Both orders need a reason.
func TestALackCountsAlikeBeforeItsForecastAndAfterIt(t *testing.T) {
	lags := map[bool]bool{}
	log, manual := func(r record) { r.save(june(10, "bank 1")) }, updating("id,updates\nbank,manual\n")
	for _, writes := range [][]func(record){{log, manual}, {manual, log}} {
		r := newNamed(t, "bank,50000\n")
		for _, write := range writes {
			write(r)
		}
		got := r.allObjections().String()
		if !strings.Contains(got, "not routine") {
			t.Errorf("got %q", got)
		}
		lags[strings.Contains(got, "lag the forecast")] = true
	}
	var err error
	if len(lags) > 1 {
		err = errOrder
	}
	known.Issue(t, err, errOrder)
}

func TestEveryOrderOfWritesGivesTheSameObjections(t *testing.T) {
	testsize.Long(t)
	for seed := range *drawnRecords {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, writes := rand.New(rand.NewPCG(seed, 0)), make([]write, 5)
			hosts := fmt.Sprintf("%s,50000\n%s,%d\n%s,8000\n", bankAt, shopAt, 8000+42000*random.IntN(2), cafeAt)
			first := newNamed(t, hosts)
			for i := range writes {
				writes[i] = drawWrite(first, random, 10+i)
			}
			stories := map[string]string{}
			for range 3 {
				r, story := newNamed(t, hosts), ""
				seal, objections := r.Compute(t, "r").Approval, ""
				for i := range writes {
					writes[i].save(r)
					story += fmt.Sprintf("%q ", writes[i].words)
					newSeal, now := r.Compute(t, "r").Approval, r.allObjections().String()
					if newSeal == seal && firstSeen.ReplaceAllString(now, "") != firstSeen.ReplaceAllString(objections, "") {
						t.Errorf("after %s, one seal covers %q and %q", story, objections, now)
					}
					seal, objections = newSeal, now
				}
				stories[r.settled(writes)] = story
				random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
			}
			for objections, story := range stories {
				if len(stories) > 1 {
					t.Errorf("after %s: %q", story, objections)
				}
			}
		})
	}
}
