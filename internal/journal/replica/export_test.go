package replica

import (
	"context"
	"reflect"
	"time"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// KeepCheckpoint puts the next checkpoint off, as a backup does.
func (c *Core) KeepCheckpoint(ctx context.Context) { _, _ = c.moment(ctx) }

// Queued returns those of some messages that would wait for one post.
func Queued(messages []Message) []Message {
	s := &sender{cargoes: map[cargo]bool{}}
	for _, m := range messages {
		s.enqueue(m)
	}
	return s.queue
}

// Lanes lists the connections that a message takes.
func Lanes(m Message) []string {
	switch {
	case m.bulk:
		return []string{"bulk"}
	case m.urgent:
		return []string{"control", "bulk"}
	}
	return []string{"control"}
}

// LogReads is Raft's own count of the times that entries were read from the log.
func (c *Core) LogReads() int64 {
	return reflect.ValueOf(c.store.MemoryStorage).Elem().FieldByName("callStats").FieldByName("entries").Int()
}

// RefoundOn is Refound for any disk of the era before, with no commands.
func RefoundOn(d disk.Disk, id Identity, machine StateMachine) error {
	before := id
	before.Era--
	s, err := loadStore(d, before, machine, time.Now)
	if err != nil {
		return err
	}
	return s.refound(id, nil)
}
