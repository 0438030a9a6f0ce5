package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"halvard.example/rollcall/bench/workload"
)

// A row is one thing to measure.
type row struct {
	name    string
	measure measure
}

// A measure takes a row's figure once.
type measure func(context.Context, trial) (figure, error)

const (
	example = "halvard"
	// sampleRow has another random workload in each run.
	sampleRow = "random"
)

// sets holds every row. A set's name stands for all its rows.
func sets() map[string][]row {
	all := map[string][]row{
		"sizes": {
			rehearsalRow(example), rehearsalRow("twenty-million"), rehearsalRow("recurring"),
			rehearsalRow("recurring-tenfold"),
			{"crowd", crowd},
		},
		"memory":  {{"soak", soak}},
		"records": {{"long-record", longRecord}, {"at-the-gate", atTheGate}},
		"samples": {{sampleRow, randomRehearsal}},
		"embedded": {
			{"cold", cold(example)}, {"cold-2-cores", cold(example, "taskset", "--cpu-list", "0,1")},
			{"cold-nightly", cold("nightly")},
		},
		"what-if": {
			{"move-revoke", moveRevoke}, {"amend-revoke", amendRevoke}, {"sweep", sweep}, {"during-sweep", duringSweep},
		},
		"analysis": {
			{"diff", diff}, {
				"at-risk", after("many-steps", "verdicts", "--at-risk", "--format", "csv", "--output", outputFile),
			},
			{"backout", after("many-steps", "backout")}, {"owners", after("many-steps", "owners")},
			{"remedy", after("with-limits", "remedy", "--output", outputFile)},
			{"sensitivity", after("with-limits", "sensitivity")},
		},
		"readers": {
			{"explain-recurring", explain("recurring", 1, "gateway", "kiosk", "enterprise", "home-router", "ship")},
			{"explain", explain(example, 20, "enterprise", "home-router", "container", "appliance", "set-top-box")},
			{"report", reads(example, 20, func(run string, _ int) []string { return []string{"report", run} })},
		},
		"console": {
			{"pages", pages("ample")}, {"pages-played", pages("with-limits")}, {"pages-inventory", inventoryPages},
		},
		"inventory": {
			{"import", importInventory}, {"rehearse-inventory", rehearseInventory},
			{"export-csv", export("csv")}, {"export-jsonl", export("jsonl")}, {"export-parquet", export("parquet")},
		},
		"faults": {
			{"worker-crash", atWorst(fault{worker, 1, crash})}, {"worker-freeze", atWorst(fault{worker, 1, freeze})},
			{"coordinator-crash", atWorst(fault{coordinator, 1, crash})}, {
				"coordinator-freeze", atWorst(fault{coordinator, 1, freeze}),
			},
			{"relay-crash", atWorst(fault{relay, 1, crash})}, {"relay-freeze", atWorst(fault{relay, 1, freeze})},
			{"journal-crash", atWorst(fault{journalLeader, 1, crash})}, {
				"journal-freeze", atWorst(fault{journalLeader, 1, freeze}),
			},
		},
		"long-faults": {
			{"two-workers-lost", atWorst(fault{worker, 2, freeze})}, {"slow-worker", atWorst(fault{worker, 1, crawl})},
			{"recurring-worker-lost", midway("recurring", fault{worker, 1, crash})},
			{"recurring-leader-lost", midway("recurring", fault{coordinator, 1, crash})},
			{"repeated-faults", repeatedFaults},
		},
	}
	for set, names := range workload.Sets() {
		for _, name := range names {
			all[set] = append(all[set], rehearsalRow(name))
		}
	}
	return all
}

func choose(names []string) (chosen []row, _ error) {
	all := sets()
	rows := slices.Concat(slices.Collect(maps.Values(all))...)
	for _, name := range names {
		if set, ok := all[name]; ok {
			chosen = append(chosen, set...)
		} else if i := slices.IndexFunc(rows, func(r row) bool { return r.name == name }); i >= 0 {
			chosen = append(chosen, rows[i])
		} else if _, err := workload.Named(name); err == nil {
			chosen = append(chosen, rehearsalRow(name))
		} else {
			return nil, fmt.Errorf("no row %q; there are%s", name, list(all))
		}
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("name some rows, or their sets:%s", list(all))
	}
	return chosen, nil
}

func list(sets map[string][]row) string {
	var text strings.Builder
	for _, set := range slices.Sorted(maps.Keys(sets)) {
		fmt.Fprintf(&text, "\n  %s:", set)
		for _, r := range sets[set] {
			fmt.Fprint(&text, " ", r.name)
		}
	}
	return text.String()
}
