package capture_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"halvard.example/rollcall/internal/base/must"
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

const fin, syn, ack = 1, 2, 16

// bare returns a TCP segment without data.
func bare(p capturetest.Packet, sequence uint32, flags byte) []byte {
	frame := p.OverTCP().Segment(sequence, nil)
	if p.Client.Is6() {
		frame[54+13] = flags
	} else {
		frame[34+13] = flags
	}
	return frame
}

func TestAWholeConnectionGivesItsQueryInItsPlaceAndNoNote(t *testing.T) {
	reply, data := fetch.Truncated().OverTCP(), append([]byte{0, byte(len(fetch.Wire))}, fetch.Wire...)
	for place := range 7 {
		var frames [][]byte
		for _, p := range sample[:6] {
			frames = append(frames, p.Frame())
		}
		frames = slices.Insert(frames, place, bare(fetch, 9, syn), bare(reply, 0, syn|ack), bare(fetch, 10, ack),
			fetch.OverTCP().Segment(10, data), reply.Frame(), bare(fetch, 10+uint32(len(data)), fin|ack))
		want := slices.Insert(slices.Clone(sampleRead[:6]), place, sampleRead[6])
		got, summary, _ := read(capturetest.Frames(layers.LinkTypeEthernet, noon, frames...))
		if fmt.Sprint(got) != strings.ReplaceAll(fmt.Sprint(want), "+1", "+0") || summary.Notes() != nil {
			t.Errorf("in place %d: got %q and %q", place, got, summary.Notes())
		}
	}
}

func TestCopiesAreFoundFarApart(t *testing.T) {
	var all []capturetest.Packet
	for i := range 5000 {
		q := capturetest.Fetch(noon.Add(time.Duration(i%5)*time.Second), fmt.Sprint("2001:db8::", i/5))
		all = append(all, q, q)
	}
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if _, summary, _ := read(capturetest.As("pcap", all...)); summary.Queries != 5000 || summary.Repeated != 5000 {
		t.Errorf("got %d queries and %d copies", summary.Queries, summary.Repeated)
	}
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
				if random.IntN(2) == 0 {
					pieces = append(pieces, bare(q, at-1, syn))
				}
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
		if !slices.Equal(got, slices.Sorted(slices.Values(want))) || summary.Malformed+summary.Incomplete > 0 {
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

func TestAStreamThatBeginsAnywhereGivesEveryWholeQuery(t *testing.T) {
	framed := append([]byte{0, byte(len(fetch.Wire))}, fetch.Wire...)
	for before := range framed {
		for _, size := range []int{1, 7, 1000} {
			var frames [][]byte
			at := uint32(100)
			for part := range slices.Chunk(slices.Concat(framed[len(framed)-before:], framed, framed), size) {
				frames, at = append(frames, fetch.OverTCP().Segment(at, part)), at+uint32(len(part))
			}
			_, summary, _ := read(capturetest.Frames(layers.LinkTypeEthernet, noon, frames...))
			if summary.Queries != 2 || summary.Malformed != int64(min(before, 1)) {
				t.Errorf("after %d bytes, in segments of %d: got %+v", before, size, summary)
			}
		}
	}
}

func TestDropsBetweenPacketsAddUp(t *testing.T) {
	var file bytes.Buffer
	w, frame := must.Have(pcapgo.NewNgWriter(&file, layers.LinkTypeEthernet)), fetch.Frame()
	for _, count := range []uint64{2, 0, 3} {
		info := gopacket.CaptureInfo{Timestamp: noon, CaptureLength: len(frame), Length: len(frame)}
		must.Have(w, w.WritePacketWithOptions(info, frame, pcapgo.NgPacketOptions{DropCount: &count}))
	}
	must.Have(w, w.Flush())
	if _, summary, _ := read(file.Bytes()); summary.Dropped != 5 {
		t.Errorf("got %+v", summary)
	}
}
