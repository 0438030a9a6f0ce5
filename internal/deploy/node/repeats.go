package node

import (
	"context"
	"log/slog"
	"regexp"
	"sync"
	"time"
)

// Of one warning or error about one run or node, mostRepeats are logged in repeatsWithin.
const (
	mostRepeats   = 5
	repeatsWithin = time.Minute
)

// fewRepeats keeps a lasting trouble, such as a full disk, from flooding the log.
type fewRepeats struct {
	slog.Handler
	*repeats
}

type repeats struct {
	mu    sync.Mutex
	since time.Time
	count map[trouble]int
}

type trouble struct{ message, run, peer string }

// ports stand in the text of a failed handshake, and differ with each try.
var ports = regexp.MustCompile(`:\d+`)

func withFewRepeats(log *slog.Logger) *slog.Logger {
	return slog.New(fewRepeats{log.Handler(), &repeats{count: map[trouble]int{}}})
}

func (f fewRepeats) WithAttrs(attrs []slog.Attr) slog.Handler {
	return fewRepeats{f.Handler.WithAttrs(attrs), f.repeats}
}

func (f fewRepeats) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn {
		switch n := f.note(record); {
		case n > mostRepeats:
			return nil
		case n == mostRepeats:
			record.Add("repeats", "are left out for up to a minute")
		}
	}
	return f.Handler.Handle(ctx, record)
}

// note counts a record, and returns how many like it there have lately been.
func (r *repeats) note(record slog.Record) int {
	key := trouble{message: ports.ReplaceAllString(record.Message, "")}
	for attr := range record.Attrs {
		switch attr.Key {
		case "run":
			key.run = attr.Value.String()
		case "peer", "address":
			key.peer = attr.Value.String()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if record.Time.Sub(r.since) >= repeatsWithin {
		r.since = record.Time
		clear(r.count)
	}
	r.count[key]++
	return r.count[key]
}
