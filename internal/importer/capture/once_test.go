package capture_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"halvard.example/rollcall/internal/importer/capture/capturetest"
)

// inFragments splits a frame of either version of IP.
func inFragments(frame []byte, size int) (frames [][]byte) {
	is6 := frame[14]>>4 == 6
	head, word := 34, binary.BigEndian.PutUint16
	if is6 {
		head = 54
	}
	for at := head; at < len(frame); at += size {
		part, more := frame[at:min(at+size, len(frame))], min(max(len(frame)-at-size, 0), 1)
		piece := slices.Concat(frame[:head], part)
		if is6 {
			piece = slices.Insert(piece, head, 17, 0, 0, 0, 0, 0, 0, 1)
			piece[20] = byte(layers.IPProtocolIPv6Fragment)
			word(piece[18:], uint16(len(part)+8))
			word(piece[head+2:], uint16(at-head+more))
		} else {
			word(piece[16:], uint16(len(part)+20))
			word(piece[20:], uint16((at-head)/8+more<<13))
		}
		frames = append(frames, piece)
	}
	return frames
}

func TestAQueryCountsOnceHoweverItIsSplitRepeatedAndShuffled(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var frames [][]byte
		var want []string
		for i := range 10 {
			q := capturetest.Fetch(noon, fmt.Sprint([]string{"192.0.2.", "2001:db8::"}[random.IntN(2)], i+1))
			pieces, over := inFragments(q.Frame(), 8+8*random.IntN(6)), "udp"
			q.TCP = random.IntN(2) == 0
			if q.TCP {
				pieces, over = nil, "tcp"
				at := uint32(random.IntN(60) - 30)
				for part := range slices.Chunk(append([]byte{0, byte(len(q.Wire))}, q.Wire...), 1+random.IntN(40)) {
					pieces, at = append(pieces, q.Segment(at, part)), at+uint32(len(part))
				}
			}
			frames = append(frames, slices.Repeat(pieces, 1+random.IntN(3))...)
			want = append(want, fmt.Sprintf("%s +0 %s 1232 keys", q.Client, over))
		}
		random.Shuffle(len(frames), func(i, j int) { frames[i], frames[j] = frames[j], frames[i] })
		got, summary, _ := read(capturetest.Frames(layers.LinkTypeEthernet, noon, frames...))
		slices.Sort(got)
		if !slices.Equal(got, slices.Sorted(slices.Values(want))) || summary.Malformed > 0 {
			t.Fatalf("seed %d: got %q and %+v", seed, got, summary)
		}
	}
}

func TestALoneFragmentIsCounted(t *testing.T) {
	_, summary, _ := read(capturetest.Frames(layers.LinkTypeEthernet, noon, inFragments(fetch.Frame(), 16)[0]))
	if summary.Incomplete != 1 || len(summary.Notes()) != 2 {
		t.Errorf("got %+v", summary)
	}
}

func TestPcapngOfVersion12InWholeSeconds(t *testing.T) {
	content := capturetest.As("pcapng", fetch)
	content[14] = 2
	content[bytes.Index(content, []byte{9, 0, 1, 0, 9})+4] = 0
	stamp := bytes.Index(content, fetch.Frame()) - 16
	binary.LittleEndian.PutUint64(content[stamp:], uint64(noon.Unix())<<32)
	if got, summary, _ := read(content); !slices.Equal(got, sampleRead[:1]) {
		t.Errorf("got %q and %+v", got, summary)
	}
}
