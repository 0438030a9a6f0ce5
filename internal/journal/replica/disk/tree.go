package disk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

// The layout of the pages of a bbolt tree. A page has a header, then its elements, then their keys and values.
const (
	pageHeaderSize   = 16 // its number, its kind, and the counts of its elements and of the pages that continue it
	elementSize      = 16
	bucketHeaderSize = 16 // the number of its root page, and its sequence number
	branchPage       = 1
	leafPage         = 2
	bucketElement    = 1 // the flag of a leaf's element whose value is a bucket
)

// A tree checks the pages of a file before bbolt follows them. bbolt checks them too when it opens a file
// for writing, but in a goroutine of its own, where a fault ends the process. It would also follow a cycle for ever.
type tree struct {
	file io.ReaderAt
	seen []bool // by page number
}

// An element of a branch leads to a page. One of a leaf does if it holds a bucket that is too large to be inline.
type element struct {
	key   []byte
	child uint64
}

// verifyTree demands that the pages under root lie within size, that each is used once, and that keys are in order.
func verifyTree(file io.ReaderAt, root uint64, size int64) error {
	t := tree{file, make([]bool, size/pageSize)}
	return t.walk(root, nil, nil)
}

// walk checks the pages under one whose keys must be at least low and, unless high is nil, less than that.
func (t tree) walk(number uint64, low, high []byte) error {
	elements, branch, err := t.read(number)
	if err != nil {
		return err
	}
	for i, e := range elements {
		next := high
		if i+1 < len(elements) {
			next = elements[i+1].key
		}
		switch {
		case bytes.Compare(e.key, low) < 0, next != nil && bytes.Compare(e.key, next) >= 0:
			return badPage(number)
		case branch:
			err = t.walk(e.child, e.key, next)
		case e.child != 0:
			err = t.walk(e.child, nil, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func badPage(number uint64) error {
	return fmt.Errorf("%w: page %d does not fit into its tree", ErrDamaged, number)
}

// read claims a page and those that continue it, and returns its elements.
func (t tree) read(number uint64) (elements []element, branch bool, err error) {
	if number < 2 || number >= uint64(len(t.seen)) {
		return nil, false, badPage(number)
	}
	p := &page{file: t.file, number: number, size: pageSize}
	header := p.bytes(0, pageHeaderSize)
	kind, count := binary.NativeEndian.Uint16(header[8:]), int64(binary.NativeEndian.Uint16(header[10:]))
	span := 1 + uint64(binary.NativeEndian.Uint32(header[12:]))
	branch = kind == branchPage && count > 0
	if binary.NativeEndian.Uint64(header) != number || !branch && kind != leafPage ||
		number+span > uint64(len(t.seen)) {
		p.fail(badPage(number))
		return nil, false, p.err
	}
	for i := range span {
		if t.seen[number+i] {
			return nil, false, badPage(number)
		}
		t.seen[number+i] = true
	}
	p.size = int64(span) * pageSize
	for i := int64(0); i < count && p.err == nil; i++ {
		elements = append(elements, p.element(pageHeaderSize+i*elementSize, branch))
	}
	return elements, branch, p.err
}

// A page reads no more of itself than it is asked for, since a value may be large. It keeps its first error.
type page struct {
	file   io.ReaderAt
	number uint64
	size   int64
	first  []byte // its first pageSize bytes
	err    error
}

func (p *page) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

// bytes returns a part of the page. After an error it returns enough zeros for any header.
func (p *page) bytes(at, size int64) []byte {
	if p.first == nil {
		p.first = p.load(0, pageSize)
	}
	switch {
	case at+size > p.size:
		p.fail(badPage(p.number))
		return make([]byte, pageHeaderSize)
	case at+size <= pageSize:
		return p.first[at : at+size]
	default:
		return p.load(at, size)
	}
}

func (p *page) load(at, size int64) []byte {
	data := make([]byte, size)
	_, err := p.file.ReadAt(data, int64(p.number)*pageSize+at)
	p.fail(err)
	return data
}

func (p *page) element(at int64, branch bool) element {
	fields := p.bytes(at, elementSize)
	field := func(i int) int64 { return int64(binary.NativeEndian.Uint32(fields[4*i:])) }
	if branch { // where its key is, the key's size, and the child
		return element{p.bytes(at+field(0), field(1)), binary.NativeEndian.Uint64(fields[8:])}
	}
	// Its flags, where its key is, the key's size, and that of the value which follows the key.
	e, value := element{key: p.bytes(at+field(1), field(2))}, at+field(1)+field(2)
	switch bucket := field(0)&bucketElement != 0; {
	case value+field(3) > p.size, bucket && field(3) < bucketHeaderSize:
		p.fail(badPage(p.number))
	case bucket:
		e.child = binary.NativeEndian.Uint64(p.bytes(value, bucketHeaderSize))
	}
	return e
}
