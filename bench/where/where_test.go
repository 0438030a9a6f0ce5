package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Ten workers each compute from the first second on. The last is slower, and takes seven seconds for the others' two.
func TestARoundShowsItsTail(t *testing.T) {
	began := time.Unix(1e9, 0)
	line := func(msg string, from, to int64) string {
		return fmt.Sprintf(`{"time":%q,"msg":%q,"run":"r","task":"census","shards":10,"took":%d}`+"\n",
			time.Unix(began.Unix()+to, 0).Format(time.RFC3339), msg, (to-from)*1e9)
	}
	logs := []string{line("finished a round", 0, 9), line("computed a range", 1, 8) + `{"cut sho`}
	for range 9 {
		logs = append(logs, line("computed a range", 1, 3))
	}
	var folders []string
	for _, log := range logs {
		folder := t.TempDir()
		samples := fmt.Sprint(began.UnixMilli(), " 0 0 0 0 0\n1000 0 0 0 0 100\n2000 150 30 0 20 0\n")
		for name, text := range map[string]string{"log": log, "samples": samples} {
			if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		folders = append(folders, folder)
	}
	all, err := readMachines(folders)
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	printTable(&table, all.rehearsal("r"))
	const want = "| census | 0.00 | 9.00 | 10 | 3.00 | 3.00 | 8.00 | 15.0 | 50% | 10% | 0% | 7% | 33% | 0% | " +
		"began at 1.00, had 10.0 shards of 700.0 ms, 10% stolen; the others began at 1.00, had 10.0 shards of 200.0 ms"
	if !strings.Contains(table.String(), want) {
		t.Errorf("got\n%swant\n%s", &table, want)
	}
}
