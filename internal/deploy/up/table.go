package up

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/service"
)

const tableFile = "processes.json"

// A table tells `status` which process runs each node. A frozen node cannot
// say so itself, and that is when an operator most needs its process id.
type table struct {
	path  string
	home  *folder.Folder
	dirty chan struct{}

	mu       sync.Mutex
	children []*child
}

// processes is the content of the table's file.
type processes struct {
	Supervisor int            `json:"supervisor"`
	Nodes      []service.Node `json:"nodes"`
}

func newTable(home *folder.Folder) *table {
	return &table{path: home.Path(tableFile), home: home, dirty: make(chan struct{}, 1)}
}

func (t *table) add(c *child) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.children = append(t.children, c)
}

func (t *table) remove(c *child) {
	defer t.changed()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.children = slices.DeleteFunc(t.children, func(other *child) bool { return other == c })
}

func (t *table) list() []*child {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.children)
}

func (t *table) changed() {
	select {
	case t.dirty <- struct{}{}:
	default:
	}
}

// keepWritten writes the table after each change, and removes it at the end.
// The table is only a help, so a failure to write it stops nothing.
func (t *table) keepWritten(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			_ = os.Remove(t.path)
			return
		case <-t.dirty:
		}
		content := processes{Supervisor: os.Getpid()}
		for _, c := range t.list() {
			for _, n := range c.nodes() {
				content.Nodes = append(content.Nodes, service.Node{
					Name: n.name, Role: n.role, PID: int(c.pid.Load()), Data: t.home.Data(n.name),
				})
			}
		}
		if atomicfile.WriteJSON(t.path, content) != nil {
			_ = os.Remove(t.path) // No table is better than an old one.
		}
		time.Sleep(10 * time.Millisecond) // Gather the changes of a mass start.
	}
}

// Complete adds to status what an `up` that is running in dir knows about the
// nodes that gave no answer.
func Complete(status service.Status, dir string) service.Status {
	var known processes
	data, err := os.ReadFile(filepath.Join(dir, tableFile))
	if err != nil || json.Unmarshal(data, &known) != nil || !alive(known.Supervisor) {
		return status
	}
	for _, process := range known.Nodes {
		i := slices.IndexFunc(status.Nodes, func(n service.Node) bool { return n.Name == process.Name })
		if i < 0 {
			process.Note(service.NoAnswer, "no coordinator has heard from it")
			status.Nodes = append(status.Nodes, process)
		} else if n := &status.Nodes[i]; !n.Up {
			n.PID, n.Data = process.PID, process.Data
		}
	}
	return status
}

func alive(pid int) bool {
	return pid > 0 && !errors.Is(syscall.Kill(pid, 0), syscall.ESRCH)
}
