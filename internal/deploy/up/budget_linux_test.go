package up_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
)

// shares returns the number of nodes that are up, and the MiB that they were given.
func (c cluster) shares(t *testing.T) (nodes, sum int) {
	t.Helper()
	limit := regexp.MustCompile(`\x00GOMEMLIMIT=(\d+)\x00`)
	given := map[int]int{}
	for _, n := range c.nodes(t) {
		environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", n.PID)) // It may just have ended.
		if found := limit.FindSubmatch(environment); n.Up && found != nil {
			nodes, given[n.PID] = nodes+1, must.Have(strconv.Atoi(string(found[1])))
		}
	}
	for _, bytes := range given {
		sum += bytes
	}
	return nodes, sum >> 20
}

func TestTheSmallestClusterKeepsToASmallBudget(t *testing.T) {
	want := digests(t, rehearseArgs("--data", t.TempDir())...)
	t.Setenv("GOMEMLIMIT", "64MiB")
	c := startUp(t, t.TempDir(), "--replicas=1", "--coordinators=1", "--workers=1")
	old := c.healthy(t)
	signal(t, syscall.SIGKILL, old[0])
	c.healthy(t, old[0])
	if _, sum := c.shares(t); sum != 64 {
		t.Errorf("its nodes were given %d MiB", sum)
	}
	expectDigests(t, want, rehearseArgs(c.flag)...)
}

func TestAddedNodesShareTheBudgetOrWaitForRoom(t *testing.T) {
	const budget = 448
	t.Setenv("GOMEMLIMIT", fmt.Sprint(budget, "MiB"))
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=1", "--workers=1")
	expect := func(want int) {
		t.Helper()
		eventually(t, fmt.Sprint(want, " nodes are up"), func() bool {
			nodes, sum := c.shares(t)
			if nodes >= want && sum > budget {
				t.Fatalf("%d nodes were given %d MiB", nodes, sum)
			}
			return nodes == want
		})
	}
	expect(5)
	start(t, "cluster", "add", dir, "coordinator").expect(t, 0)
	expect(6)
	start(t, "cluster", "add", dir, "coordinator").expect(t, 0)
	expect(6)
	start(t, "cluster", "remove", dir, "coordinator-1").expect(t, 0)
	c.healthy(t)
	expect(6)
	start(t, rehearseArgs(c.flag)...).expect(t, 0)
}

func TestNodesThatShareAProcessAreNotSaidToWait(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "200MiB")
	c := startUp(t, t.TempDir(), "--replicas=1", "--coordinators=1", "--workers=1")
	time.Sleep(time.Second) // It looks for added nodes several times.
	c.stop(syscall.SIGTERM)
	if notes := c.stderr.String(); strings.Contains(notes, "is not started") {
		t.Errorf("it said:\n%s", notes)
	}
}

func TestARemovedNodeLeavesItsShareToTheOthers(t *testing.T) {
	const budget = 496
	t.Setenv("GOMEMLIMIT", fmt.Sprint(budget, "MiB"))
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=4", "--coordinators=2", "--workers=1")
	for i, name := range []string{"coordinator-1", "replica-1"} {
		start(t, "cluster", "remove", dir, name).expect(t, 0)
		eventually(t, "the others have the share of "+name, func() bool {
			nodes, sum := c.shares(t)
			return nodes == 6-i && (sum == budget || sum == budget-1) // Shares are rounded down.
		})
	}
}
