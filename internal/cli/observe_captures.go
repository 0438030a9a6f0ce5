package cli

import (
	"cmp"
	"context"
	"os"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/study/observe"
)

// readSignals fills in what logs of key-tag signals and captures hold.
func (a *app) readSignals(ctx context.Context, paths []string, flags captureFlags, given *observe.Signals) error {
	log, read := signals.NewBuilder(), &traffic.Traffic{}
	files, err := readLogs(log, paths, flags.sites)
	if err == nil && len(files) > 0 {
		read, err = traffic.Read(ctx, files, flags.allPorts())
		if err == nil {
			err = read.AddSignals(log)
		}
	}
	if err != nil {
		return err
	}
	given.Log, given.Sites = log.Log(), read.Sites
	for _, note := range read.Notes() {
		a.notef("%s", note)
	}
	return nil
}

// readLogs reads those of some arguments that are logs, and returns the captures.
func readLogs(log *signals.Builder, arguments, named []string) (captures []traffic.File, _ error) {
	for _, path := range arguments {
		if _, err := os.Stat(path); err != nil && strings.Contains(path, "=") {
			named = append(named, path)
		} else if capture.Is(path) {
			captures = append(captures, traffic.File{Path: path})
		} else if err := log.ReadFile(path); err != nil {
			return nil, err
		}
	}
	files, err := traffic.Named(named)
	return append(captures, files...), err
}

func drawLoad(s *screen, loads []observe.SiteLoad) {
	var rows [][]any
	var outside int64
	for _, l := range loads {
		rows = append(rows, []any{
			cmp.Or(l.Site, "whole root"), display.Duration(l.Seconds),
			l.UDP.Real, l.UDP.Simulated, l.TCP.Real, l.TCP.Simulated,
		})
		outside = max(outside, l.SecondsOutside)
	}
	if rows == nil {
		return
	}
	s.heading("Key queries")
	s.table([]string{"site", ">captured", ">real UDP", ">simulated UDP", ">real TCP", ">simulated TCP"}, rows)
	if outside > 0 {
		s.textf("  Left out up to %s of a site's captures, outside the time that the run has computed.",
			display.Duration(outside))
	}
}
