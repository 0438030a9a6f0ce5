//go:build linux

package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// TestTheConsole has the faults of TestSchedules, and people who try changes to a real rollover, and delete them.
func TestTheConsole(t *testing.T) {
	eachSchedule(t, busyCores, func(t *testing.T, b *bench, cluster *rig.Cluster, seed uint64, dir string) {
		load := b.newContests(cluster, seed)
		officer := load.Client("officer", 0)
		officer.Repeat(t.Context(), record.Call{
			Kind: record.Rehearse, Run: "real", Actual: true, Inputs: record.Inputs{Seed: 1},
		})
		user := cluster.Operators[1]
		c := &console{t: t, bench: b, member: user, address: startConsole(t, b.binary, user)}
		underSchedule(t, cluster, load, func(ctx, storm context.Context) {
			var users sync.WaitGroup
			for _, phase := range b.files.Script.Movable {
				users.Go(func() {
					for n := 0; storm.Err() == nil; n++ {
						c.tryLater(ctx, phase, n)
						clients.Sleep(storm, 300*time.Millisecond)
					}
				})
			}
			users.Wait()
		})
		c.expectWhatItSaid()
		// The record has no write of the console's, so any in the rollover's journal is one that nobody asked for.
		check(t, patiently(t, func(ctx context.Context) error { return officer.Audit(ctx, "real") }))
		b.judge(t, load.Session, dir)
	})
}

type console struct {
	*bench
	t       *testing.T
	member  *clients.Member
	address string
	plans   sync.Map // the variant of each run that it has made and not deleted, by name
}

func startConsole(t *testing.T, binary string, member *clients.Member) (address string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary, "console", "--json", "--cluster", member.File)
	output := must.Have(cmd.StdoutPipe())
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test kills it.
	var ready struct{ URL string }
	check(t, json.NewDecoder(output).Decode(&ready))
	return ready.URL
}

// tryLater rehearses the rollover with one step an hour later, and deletes every other such run.
func (c *console) tryLater(ctx context.Context, phase, n int) {
	name, date := fmt.Sprintf("if-%d-%d", phase, n), c.files.Perform("", phase, record.AnHourLate, nil).Performed
	draft := func(name string) url.Values {
		return url.Values{"run": {"real"}, "name": {name}, fmt.Sprint("at-", phase-1): {date}}
	}
	c.submit(ctx, "what-if", draft(name), "same-origin", http.StatusSeeOther)
	c.submit(ctx, "what-if", draft("real"), "same-origin", http.StatusConflict)
	c.submit(ctx, "what-if", draft("foreign"), "cross-site", http.StatusForbidden)
	c.submit(ctx, "delete", url.Values{"name": {"real"}}, "same-origin", http.StatusConflict)
	if n%2 == 0 {
		c.plans.Store(name, c.files.Script.Late(phase))
		return
	}
	// A repeat may find that its first copy has done the work.
	c.submit(ctx, "delete", url.Values{"name": {name}}, "same-origin", http.StatusSeeOther, http.StatusNotFound)
}

// submit sends a form again while the console gets no answer from the cluster.
func (c *console) submit(ctx context.Context, page string, form url.Values, from string, want ...int) {
	for ctx.Err() == nil {
		status, location, body := c.send(ctx, http.MethodPost, page, form.Encode(), from)
		if strings.HasPrefix(location, "?") { // It leads back to the form, which may say why.
			status, _, body = c.send(ctx, http.MethodGet, page+location, "", from)
		}
		switch {
		case slices.Contains(want, status):
			return
		case status != http.StatusServiceUnavailable && status != http.StatusOK && ctx.Err() == nil:
			c.t.Errorf("%s with %v: status %d: %s", page, form, status, body)
			return
		}
	}
}

func (c *console) send(ctx context.Context, method, page, form, from string) (status int, location, body string) {
	request := must.Have(http.NewRequestWithContext(ctx, method, c.address+page, strings.NewReader(form)))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	request.Header.Set("Sec-Fetch-Site", from)
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return 0, "", err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // It only explains a wrong status.
	return response.StatusCode, response.Header.Get("Location"), string(text)
}

// expectWhatItSaid demands just the runs that the console made and kept, with the reports of fault-free ones.
func (c *console) expectWhatItSaid() {
	t, replica := c.t, c.member.Replicas[0]
	want := []string{"real"}
	for name, variant := range c.plans.Range {
		want = append(want, name.(string))
		truth := c.truth.Report(record.Inputs{Plan: variant.(int), Seed: 1})
		var got *record.Report
		await(t, name.(string), func() bool {
			got = decode[*record.Report](t, fetch(t, c.member, replica, "/v1/runs/"+name.(string)+"/report"))
			return got.Complete() && len(got.Phases) == len(truth.Phases)
		})
		if !slices.Equal(got.Phases, truth.Phases) {
			t.Errorf("%s has %+v, and without faults %+v", name, got.Phases, truth.Phases)
		}
	}
	var listed []string
	for _, run := range decode[struct{ Runs []record.Standing }](t, fetch(t, c.member, replica, "/v1/runs")).Runs {
		listed = append(listed, run.Name)
	}
	t.Logf("the console has left %d runs", len(want)-1)
	if !slices.Equal(slices.Sorted(slices.Values(listed)), slices.Sorted(slices.Values(want))) {
		t.Errorf("the runs are %q, want %q", listed, want)
	}
}
