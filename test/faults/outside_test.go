//go:build linux

package faults

import (
	"context"
	"flag"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
)

var (
	// This checks the promises on separate machines, by a gain that was not measured. It is off because it needs such
	// a cluster. Turn it on when you have one. See journal/real-machines.md.
	clusterFlag = flag.String("cluster", "", "an operator's file for a cluster that somebody else runs and breaks")
	siteFlag    = flag.String("site", "",
		"with -cluster, the folder of `cluster init`, to issue and revoke guests' certificates")
	seedsFlag = flag.Int("seeds", 3,
		"with -cluster, rehearse this many seeds in turn; each needs up to 32 fault-free runs")
	callFlag = flag.Duration("call-timeout", 10*time.Second,
		"with -cluster, the time for one call; the clients' pauses grow with it")
)

// TestOutside puts the usual load on a cluster whose faults come from outside. They must be over,
// with every replica back, within -patience of the load's end.
func TestOutside(t *testing.T) {
	if *clusterFlag == "" {
		t.Skip("needs -cluster")
	}
	member, err := clients.LoadMember(*clusterFlag)
	if err != nil {
		t.Fatal(err)
	}
	b := newBench(t, "testdata", *seedFlag)
	load := &clients.Load{
		Session: b.newSession(*callFlag, member), Seed: *seedFlag, Seeds: seedRange(*seedFlag, *seedsFlag),
	}
	load.Site = *siteFlag

	t.Logf("the load begins at %s", load.Start.UTC().Format(time.StampMilli))
	ctx, cancel := context.WithTimeout(t.Context(), *durationFlag)
	defer cancel()
	load.Run(ctx)
	t.Log("the load has ended")
	if !hasStepped(load) {
		t.Error("no step was acknowledged, so the record shows too little")
	}

	settle(t, load)
	b.judge(t, load.Session, evidenceDir(t))
}
