package storm

import (
	"cmp"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/report"
)

// place is one site in one phase.
type place struct{ phase, site int }

func (p place) in(phases []report.Phase) report.Site { return phases[p.phase].Sites[p.site] }

// busiest returns the place with the highest peak. TCP counts first, as it gives out first.
func busiest(phases []report.Phase, step, site string) (place, error) {
	var sites []string
	for _, s := range phases[0].Sites {
		sites = append(sites, s.Name)
	}
	if steps := (report.Report{Phases: phases}).Steps(); step != "" && !slices.Contains(steps, step) {
		return place{}, input.Unknown("phase", step, steps)
	}
	if site != "" && !slices.Contains(sites, site) {
		return place{}, input.Unknown("site", site, sites)
	}
	var stormy []place
	for i, phase := range phases {
		for j, s := range phase.Sites {
			if cmp.Or(step, phase.Step) == phase.Step && cmp.Or(site, s.Name) == s.Name && peak(s.UDP)+peak(s.TCP) > 0 {
				stormy = append(stormy, place{i, j})
			}
		}
	}
	if len(stormy) == 0 {
		return place{}, fault.BadInputf("there is no storm to replay: no second stands out from the even load").
			WithFix("choose a phase and a site for which `rollcall report` shows a burst")
	}
	return slices.MaxFunc(stormy, func(a, b place) int {
		left, right := a.in(phases), b.in(phases)
		return cmp.Or(cmp.Compare(peak(left.TCP), peak(right.TCP)), cmp.Compare(peak(left.UDP), peak(right.UDP)))
	}), nil
}

func peak(load report.Load) int64 {
	if len(load.Busiest) == 0 {
		return 0
	}
	return load.Peak
}

// attemptsInSecond is the attempts of one second.
type attemptsInSecond struct{ udp, tcp int64 }

// truncated is how many of the UDP attempts go on to TCP. Any other TCP attempt is a retry.
func (d attemptsInSecond) truncated() int64 { return min(d.udp, d.tcp) }

// window returns a site's busiest seconds, up to a number of them, and when they begin.
func window(site report.Site, most int) (time.Time, []attemptsInSecond) {
	lead := site.TCP
	if len(lead.Busiest) == 0 {
		lead = site.UDP
	}
	load := make([]attemptsInSecond, len(lead.Busiest))
	for i := range load {
		at := lead.BusiestFrom.Add(time.Duration(i) * time.Second)
		load[i] = attemptsInSecond{attemptsAt(site.UDP, at), attemptsAt(site.TCP, at)}
	}
	// A report keeps the seconds around each transport's own peak. If UDP's was at
	// another time, all that is known of it here is that it led to the TCP attempts.
	if !slices.ContainsFunc(load, func(d attemptsInSecond) bool { return d.udp > 0 }) {
		for i := range load {
			load[i].udp = load[i].tcp
		}
	}
	length, first := min(most, len(load)), 0
	for i := range len(load) - length + 1 {
		if sum(lead.Busiest[i:i+length]) > sum(lead.Busiest[first:first+length]) {
			first = i
		}
	}
	return lead.BusiestFrom.Add(time.Duration(first) * time.Second), load[first : first+length]
}

func attemptsAt(load report.Load, at time.Time) int64 {
	if i := at.Unix() - load.BusiestFrom.Unix(); i >= 0 && i < int64(len(load.Busiest)) {
		return load.Busiest[i]
	}
	return 0
}

func sum(values []int64) (total int64) {
	for _, value := range values {
		total += value
	}
	return total
}
