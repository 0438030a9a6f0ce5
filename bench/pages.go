package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"halvard.example/rollcall/bench/fleet"
)

// consolePages has the address of each page, without the run. The run "early" has an earlier switch.
var consolePages = []string{
	"?", "nodes?", "run?", "run?phase=switch&", "what-if?", "new-sweep?", "remedy?", "size?", "sensitivity?",
	"journal?", "owners?", "owners?phase=switch&cause=stale-anchor&", "search?", "search?q=owner-7&",
	"compare?with=early&", "signals?", "brief?",
}

// pages times the first look at each page of the console. Its figure is the slowest.
func pages(workload string) measure {
	return func(ctx context.Context, t trial) (figure, error) {
		first, err := t.prepare(workload)
		if err != nil {
			return figure{}, err
		}
		early, err := t.prepare(workload + "-early")
		if err != nil {
			return figure{}, err
		}
		signals := filepath.Join(t.scratch, "signals")
		if err := writeSignals(signals); err != nil {
			return figure{}, err
		}
		return t.tour(ctx, first, early.plan, "enterprise-7", signals)
	}
}

// inventoryPages is pages for single rows. The early switch comes within the hold-down, so nearly all of them fail.
func inventoryPages(ctx context.Context, t trial) (figure, error) {
	path := func(name string) string { return filepath.Join(t.scratch, name) }
	rows := fleet.Fleet{Rows: int(2e6 * t.scale), Seed: uint64(t.seed)}
	first := rehearsal{plan: path("plan.yaml"), population: path("inventory.csv"), seed: t.seed}
	early := bytes.Replace(fleet.Plan, []byte("2026-04-14"), []byte("2025-01-25"), 1)
	err := errors.Join(os.WriteFile(first.plan, fleet.Plan, 0o600), os.WriteFile(path("early.yaml"), early, 0o600),
		rows.WriteInventory(first.population), rows.WriteSignals(path("signals"), 60, 1))
	if err != nil {
		return figure{}, err
	}
	return t.tour(ctx, first, path("early.yaml"), firstID(first.population), path("signals"))
}

// firstID returns that of the first row of a CSV file whose first column is the id.
func firstID(path string) string {
	text, _ := os.ReadFile(path) // The page of an empty id fails.
	_, rows, _ := bytes.Cut(text, []byte("\n"))
	id, _, _ := bytes.Cut(rows, []byte(","))
	return string(id)
}

func (t trial) tour(ctx context.Context, first rehearsal, earlyPlan, resolver, signals string) (figure, error) {
	first.name = "first"
	return t.onCluster(ctx, usualSize, func(c cluster) (figure, error) {
		for _, run := range []rehearsal{first, {"early", earlyPlan, first.population, first.seed}} {
			if f, err := c.measure(ctx, run.args()); err != nil && !isNoGo(err) {
				return f, err
			}
		}
		addresses := []string{"resolver?id=" + resolver + "&run=first", "owners?run=early", "search?run=early"}
		for _, page := range consolePages {
			addresses = append(addresses, page+"run=first")
		}
		return c.openPages(ctx, addresses, signals)
	})
}

func (c cluster) openPages(ctx context.Context, addresses []string, signals string) (slowest figure, _ error) {
	for _, page := range addresses {
		waits, err := c.openPage(ctx, page, signals)
		if err != nil {
			return slowest, fmt.Errorf("%s: %w", page, err)
		}
		slowest.wait = max(slowest.wait, waits.opened)
		slowest.note += fmt.Sprintf("\n    %.2fs %s", waits.opened.Seconds(), "/"+page)
		if waits.filled > waits.opened {
			slowest.note += fmt.Sprintf(", filled in after %.2fs", waits.filled.Seconds())
		}
	}
	return slowest, nil
}

// openPage starts a console for one page, so that it finds nothing that another has left.
func (c cluster) openPage(ctx context.Context, page, signals string) (waits pageWaits, _ error) {
	ctx, stop := context.WithTimeout(ctx, c.limit)
	defer stop()
	args := append([]string{"console", "--cluster", c.clientFile, "--signals", signals}, keyTags...)
	console := exec.CommandContext(ctx, c.binary, args...)
	output, err := console.StdoutPipe()
	if err == nil {
		err = console.Start()
	}
	if err != nil {
		return waits, err
	}
	defer func() { stop(); _ = console.Wait() }() // It only says that the process was ended.
	words := bufio.NewScanner(output)
	words.Split(bufio.ScanWords)
	for words.Scan() {
		if strings.HasPrefix(words.Text(), "http://") {
			return timePage(ctx, words.Text()+page)
		}
	}
	return waits, errors.New("the console printed no address")
}

// pageWaits differ for a page that opens while its resolvers are still being replayed.
type pageWaits struct{ opened, filled time.Duration }

func timePage(ctx context.Context, address string) (waits pageWaits, _ error) {
	for began := time.Now(); ; {
		html, err := get(ctx, address)
		waits.filled = time.Since(began)
		waits.opened = cmp.Or(waits.opened, waits.filled)
		if err != nil || !bytes.Contains(html, []byte(`id="replaying"`)) {
			return waits, err
		}
	}
}

func get(ctx context.Context, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

// writeSignals writes the 60 days after the example's publish step, in which 2,000 sources take up the new key.
func writeSignals(path string) error {
	var log bytes.Buffer
	for day := range 60 {
		date := time.Date(2027, time.July, 12+day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
		for source := 1; source <= 2000; source++ {
			tags := "1111"
			if day > 30+source%3 {
				tags = "1111,2222"
			}
			fmt.Fprintf(&log, "%s enterprise-%d %s\n", date, source, tags)
		}
	}
	return os.WriteFile(path, log.Bytes(), 0o600)
}
