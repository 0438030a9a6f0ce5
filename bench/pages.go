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
)

// consolePages has the address of each page about the run "ample", without the run.
var consolePages = []string{
	"?", "nodes?", "run?", "run?phase=switch&", "what-if?", "new-sweep?", "remedy?", "size?", "sensitivity?",
	"journal?", "owners?", "owners?phase=switch&cause=stale-anchor&", "search?", "search?q=owner-7&",
	"compare?with=ample-early&", "signals?", "brief?",
}

// pages times the first look at each page of the console, for the example's population or for an inventory.
// Its figure is the slowest.
func pages(ofInventory bool) measure {
	return func(ctx context.Context, t trial) (figure, error) {
		early, err := t.prepare("ample-early")
		if err != nil {
			return figure{}, err
		}
		return t.with(ctx, "ample", func(c cluster, r rehearsal) (figure, error) {
			resolver := "enterprise-7"
			if ofInventory {
				r.population = filepath.Join(t.scratch, "inventory.csv")
				if err := writeInventory(r.population, int(2e6*t.scale), uint64(t.seed)); err != nil {
					return figure{}, err
				}
				resolver = firstID(r.population)
			}
			early.population = r.population
			for _, run := range []rehearsal{r, early} {
				if f, err := c.measure(ctx, run.args()); err != nil && !isNoGo(err) {
					return f, err
				}
			}
			return c.openPages(ctx, r.name, resolver)
		})
	}
}

// firstID returns that of the first row of a CSV file whose first column is the id.
func firstID(path string) string {
	text, _ := os.ReadFile(path) // The page of an empty id fails.
	_, rows, _ := bytes.Cut(text, []byte("\n"))
	id, _, _ := bytes.Cut(rows, []byte(","))
	return string(id)
}

func (c cluster) openPages(ctx context.Context, run, resolver string) (slowest figure, _ error) {
	signals := filepath.Join(c.scratch, "signals")
	if err := writeSignals(signals); err != nil {
		return slowest, err
	}
	for _, page := range append([]string{"resolver?id=" + resolver + "&"}, consolePages...) {
		waits, err := c.openPage(ctx, page+"run="+run, signals)
		if err != nil {
			return slowest, fmt.Errorf("%s: %w", page, err)
		}
		slowest.wait = max(slowest.wait, waits.opened)
		slowest.note += fmt.Sprintf("\n    %.2fs %s", waits.opened.Seconds(), "/"+strings.TrimRight(page, "?&"))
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
	console := exec.CommandContext(ctx, c.binary, "console", "--cluster", c.clientFile,
		"--signals", signals, "--key", "1=K1", "--key", "2=K2")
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
			tags := "1"
			if day > 30+source%3 {
				tags = "1,2"
			}
			fmt.Fprintf(&log, "%s enterprise-%d %s\n", date, source, tags)
		}
	}
	return os.WriteFile(path, log.Bytes(), 0o600)
}
