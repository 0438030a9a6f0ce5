package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/report"
)

// TrafficOptions says which captures become rows, and what they cannot show.
type TrafficOptions struct {
	Files []traffic.File
	// Ports are those on which the root's servers listen.
	Ports []uint16
	// Owners may be nil.
	Owners *traffic.Owners
	// Users, unless it is 0, is shared out by query volume.
	Users int64
}

// A trafficImport turns captures into rows.
type trafficImport struct {
	signalImport
	TrafficOptions
	seen *traffic.Traffic
	log  *signals.Log
	// sites has the plan's name for each of those seen.
	sites []string
	// ttl is that of the key set at the captures' end.
	ttl int64
}

// ReadTraffic makes one row of each source in captures of the root's traffic. It needs a plan.
func ReadTraffic(ctx context.Context, captures TrafficOptions, options InventoryOptions) (*Inventory, error) {
	inventory, err := newInventoryImport(options)
	err = cmp.Or(err, checkSetForTraffic(options.Fields, captures.Users),
		traffic.CheckSites(options.Plan, captures.Files))
	if err != nil {
		return nil, err
	}
	im := &trafficImport{signalImport: signalImport{inventoryImport: inventory}, TrafficOptions: captures}
	im.seen, err = traffic.Read(ctx, captures.Files, captures.Ports)
	if err != nil {
		return nil, err
	}
	im.noteCaptures()
	im.ttl = im.states[0].TTL
	for i, step := range im.Plan.Steps {
		if im.Plan.Time(step.At).Unix() < im.seen.Covered().End() {
			im.ttl = im.states[i+1].TTL
		}
	}
	im.noteFleets(im.seen.FindFleets(im.ttl))
	if addresses, sources := im.seen.MergeShortLived(im.ttl, captures.Owners); sources > 0 {
		im.notef("Merged %s short-lived addresses into %s, each named after its prefix.",
			display.Count(addresses), display.Plural(sources, "resolver"))
	}
	if err := im.readSignals(); err != nil {
		return nil, err
	}
	im.describeAll()
	im.noteWhatIsOpen()
	return im.finish()
}

func checkSetForTraffic(fields map[string]string, users int64) error {
	switch {
	case fields["users"] != "" && users > 0:
		return fault.BadInputf("both --users and --set give the users").WithFix("leave one out")
	case fields["updates"] != "" || fields["anchors"] != "":
		return fault.BadInputf("--set: traffic does not show how all its sources get their keys").
			WithFix("give updates and anchors for those that you know, with `rollcall amend --update`")
	}
	if err := checkSetForSignals(fields); err != nil {
		return err
	}
	return checkCells(fields) // The first row may have none of them.
}

func (im *trafficImport) noteCaptures() {
	var queries int64
	for _, file := range im.seen.Files {
		queries += file.Queries
	}
	covered := im.seen.Covered()
	im.notef("Queries: %s from %s, between %s and %s.", display.Count(queries),
		display.Plural(len(im.seen.Sources), "source"), moment(covered[0].From), moment(covered.End()-1))
	im.Notes, im.Captures = append(im.Notes, im.seen.Notes()...), im.seen.Files
	for _, site := range im.seen.Sites {
		i, _ := traffic.SiteIn(im.Plan, site.Name) // ReadTraffic has checked them.
		im.sites = append(im.sites, im.Plan.Sites[i].Name)
	}
	var missing []string
	for _, site := range im.Plan.SitesAt(covered.End() - im.Plan.Start.Unix()) {
		if !slices.Contains(im.sites, site.Name) {
			missing = append(missing, site.Name)
		}
	}
	im.seen.Partial = missing != nil
	if im.seen.Partial {
		im.notef("Not captured: %s. Sources there are missing, and those kept to one site may ask there too.",
			strings.Join(missing, ", "))
	}
}

func moment(second int64) string { return display.Time(time.Unix(second, 0)) }

func (im *trafficImport) noteFleets(fleets []*traffic.Fleet) {
	const mostListed = 10
	for _, f := range display.First(fleets, mostListed) {
		last, again := f.Bursts[len(f.Bursts)-1], ""
		if f.Period > 0 {
			again = ", as they do every " + input.FormatDuration(f.Period)
		}
		im.notef("The %s of %s fetched the keys in step, within %s of %s%s.", display.Plural(f.Sources, "source"),
			fleetName(f), display.Duration(last.To-last.From), moment(last.From), again)
	}
	if len(fleets) > mostListed {
		im.notef("Found %s too.", display.Plural(len(fleets)-mostListed, "smaller fleet"))
	}
}

// readSignals refuses tags without a name only if no key could have had one. Otherwise they are another root's.
func (im *trafficImport) readSignals() error {
	log := signals.NewBuilder()
	if err := im.seen.AddSignals(log); err != nil {
		return err
	}
	im.log = log.Log()
	names := map[uint16]string{}
	var leftOut []uint16
	for _, tag := range report.Ranked(im.log.Holders()) {
		switch name, err := im.OfTag(tag); {
		case err != nil:
			return err
		case name == "":
			leftOut = append(leftOut, tag)
		default:
			names[tag] = name
		}
	}
	im.nameSets(im.log, names)
	if len(leftOut) == 0 {
		return nil
	}
	hasRealKey := slices.ContainsFunc(slices.Collect(maps.Values(im.Plan.Keys)), dnskey.Key.Real)
	if len(names)+len(im.Tags) == 0 && !hasRealKey {
		return im.NoneNamed(leftOut)
	}
	im.noteLeftOut(leftOut)
	return nil
}

func (im *trafficImport) noteWhatIsOpen() {
	var tcp [traffic.TCPMissing + 1]int
	var onlyFetch, inDoubt int
	for _, s := range im.seen.Sources {
		found := im.seen.TCP(s)
		tcp[found.Use]++
		if found.HasDoubt() {
			inDoubt++
		}
		if s.FetchesKeys() && !s.Signals() {
			onlyFetch++
		}
	}
	signal := len(im.log.Sources)
	im.notef("Keys: %s signalled theirs, %s only fetched the root's, and %s did neither and so stay unknown.",
		display.Count(signal), display.Count(onlyFetch), display.Count(len(im.seen.Sources)-signal-onlyFetch))
	open := "stay open, unless you --set tcp"
	if im.Fields["tcp"] != "" {
		open = "have what you set"
	}
	im.notef("TCP: %s used it, %s did not after a truncation, and %s %s.", display.Count(tcp[traffic.TCPWorks]),
		display.Count(tcp[traffic.TCPMissing]), display.Count(tcp[traffic.TCPOpen]), open)
	if mended := inDoubt - tcp[traffic.TCPDoubted]; mended > 0 {
		im.notef("For %s of those that used it, the time before is in doubt.", display.Count(mended))
	}
	if doubted := tcp[traffic.TCPDoubted]; doubted > 0 {
		im.notef("TCP is in doubt for %s more, even with --set tcp=true or in an update. None followed a truncation, "+
			"but they have used it before, or the captures may lack it.", display.Count(doubted))
	}
	if im.Users > 0 {
		im.notef("It is assumed that the %s are spread as the queries are.", display.Plural(im.Users, "user"))
	}
}
