//go:build linux

package rig

import (
	"bytes"
	"io"
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/cluster/link"
)

// RepeatResults restarts the workers. From then on copies says how often each of their results is delivered, which may
// be never. It may be called concurrently.
func (c *Cluster) RepeatResults(copies func(worker string) int) {
	restart := c.StopWorkers()
	c.network.repeats.Store(&repeats{names(c.workers), names(c.coordinators), copies})
	restart()
}

type repeats struct {
	from, to []string
	copies   func(worker string) int
}

// repeating is for one direction of a new connection.
func (n *network) repeating(from, to string, dst io.Writer) io.Writer {
	if r := n.repeats.Load(); r != nil && slices.Contains(r.from, from) && slices.Contains(r.to, to) {
		return &repeater{dst: dst, copies: func() int { return r.copies(from) }}
	}
	return dst
}

// A repeater takes a worker's link: an HTTP request, and then gob messages. Other connections pass as they are.
type repeater struct {
	dst     io.Writer
	copies  func() int
	pending []byte
	// upgraded is set once the request has gone by, and isLink if it asked for one.
	upgraded, isLink bool
}

func (r *repeater) Write(data []byte) (int, error) {
	r.pending = append(r.pending, data...)
	for {
		size, isResult := r.next()
		if size == 0 {
			return len(data), nil
		}
		message := r.pending[:size]
		r.pending, r.upgraded = r.pending[size:], true
		if isResult {
			message = bytes.Repeat(message, r.copies())
		}
		if _, err := r.dst.Write(message); err != nil {
			return 0, err
		}
	}
}

// next measures the first message, once it is whole.
func (r *repeater) next() (size int, isResult bool) {
	if !r.upgraded {
		if request, rest, whole := bytes.Cut(r.pending, []byte("\r\n\r\n")); whole {
			r.isLink = bytes.Contains(request, []byte("\r\nUpgrade: "))
			return len(r.pending) - len(rest), false
		}
		return 0, false
	}
	if !r.isLink {
		return len(r.pending), false
	}
	length, body := gobNumber(r.pending)
	if length == 0 || len(body) < length {
		return 0, false
	}
	kind, value := gobNumber(body) // An odd one defines a type.
	field, _ := gobNumber(value)
	return len(r.pending) - len(body) + length, kind%2 == 0 && (field == fieldOf("Reply") || field == fieldOf("Return"))
}

// fieldOf returns the number with which a message begins if it has only that field.
func fieldOf(name string) int {
	field, _ := reflect.TypeFor[link.Message]().FieldByName(name)
	return field.Index[0] + 1
}

// gobNumber reads an unsigned one, or returns 0 if that is not whole.
func gobNumber(data []byte) (number int, rest []byte) {
	if len(data) == 0 {
		return 0, nil
	}
	digits := -int(int8(data[0]))
	if digits <= 0 {
		return int(data[0]), data[1:]
	}
	if len(data) <= digits {
		return 0, nil
	}
	for _, digit := range data[1 : 1+digits] {
		number = number<<8 | int(digit)
	}
	return number, data[1+digits:]
}
