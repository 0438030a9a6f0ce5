package capture_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/gopacket/gopacket/layers"
	"github.com/klauspost/compress/zstd"
	"github.com/miekg/dns"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/fuzztest"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
)

var (
	noon   = time.Date(2027, 8, 10, 12, 0, 0, 0, time.UTC)
	ports  = []uint16{capture.Port}
	fetch  = capturetest.Fetch(noon, "192.0.2.1")
	sample = []capturetest.Packet{
		fetch, fetch.Truncated(),
		capturetest.Query(noon.Add(time.Second), "2001:db8::1", "_TA-4a5C-4f66.", dns.TypeA, 4096),
		capturetest.Query(noon, "192.0.2.2", "_ta-4f66.example.", dns.TypeNULL, 0),
		capturetest.Query(noon, "192.0.2.3", ".", dns.TypeDNSKEY, 100, tags(0x4f, 0x66), tags(0, 1, 0, 2)),
		capturetest.Query(noon, "192.0.2.4", `room\.14.example.`, dns.TypeDNSKEY, 1400, tags(0x4f, 0x66)),
		fetch.OverTCP(),
	}
	sampleRead = []string{
		"192.0.2.1 +0 udp 1232 keys", "192.0.2.1 +0 udp 0 keys truncated",
		"2001:db8::1 +1 udp 4096 _ta-4a5c-4f66", "192.0.2.2 +0 udp 512",
		"192.0.2.3 +0 udp 512 keys _ta-4f66 _ta-0001-0002", "192.0.2.4 +0 udp 1400", "192.0.2.1 +0 tcp 1232 keys",
	}
)

func tags(data ...byte) dns.EDNS0 { return &dns.EDNS0_LOCAL{Code: 14, Data: data} }

func read(content []byte) (lines []string, _ capture.Summary, _ error) {
	summary, err := capture.Parse(context.Background(), "f", bytes.NewReader(content), ports, func(all []capture.Message) {
		for _, m := range all {
			words := []string{fmt.Sprintf("%s %+d %s %d", m.Client.Addr(), int64(m.At)-noon.Unix(), m.Transport, m.Buffer)}
			if m.ForKeys {
				words = append(words, "keys")
			}
			if m.Garbled {
				words = append(words, "garbled")
			}
			if m.Truncated {
				words = append(words, "truncated")
			}
			lines = append(lines, strings.Join(append(words, m.Signals...), " "))
		}
	})
	return lines, summary, err
}

var packers = map[string]func(io.Writer) io.WriteCloser{
	"gzip": func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) },
	"zstd": func(w io.Writer) io.WriteCloser { return must.Have(zstd.NewWriter(w)) },
	"xz":   func(w io.Writer) io.WriteCloser { return must.Have(xz.WriterConfig{DictCap: 4096}.NewWriter(w)) },
	"lz4":  func(w io.Writer) io.WriteCloser { return lz4.NewWriter(w) },
}

// everyForm returns the sample in each format, plain and with each compression.
func everyForm() map[string][]byte {
	forms := map[string][]byte{}
	for format := range capturetest.Formats {
		forms[format] = capturetest.As(format, sample...)
		for name, pack := range packers {
			var packed bytes.Buffer
			w := pack(&packed)
			must.Have(must.Have(w.Write(forms[format])), w.Close())
			forms[format+"."+name] = packed.Bytes()
		}
	}
	return forms
}

func TestEveryFormatGivesTheSameMessages(t *testing.T) {
	_, plain, _ := read(everyForm()["pcap"])
	for name, content := range everyForm() {
		got, summary, err := read(content)
		want := capture.Summary{File: "f", Packets: 7, Queries: 6, HasTCP: true, Digest: plain.Digest, Prints: plain.Prints, Covered: capture.Coverage{{From: noon.Unix(), To: noon.Unix() + 2}}}
		if diff := cmp.Diff(sampleRead, got) + cmp.Diff(want, summary, cmpopts.IgnoreFields(want, "Asked", "Sample")); err != nil || diff != "" {
			t.Errorf("%s: %v\n%s", name, err, diff)
		}
	}
}

func TestFilesMayBeJoined(t *testing.T) {
	for _, name := range []string{"pcapng", "dnstap", "dnstap.gzip"} {
		got, summary, _ := read(bytes.Repeat(everyForm()[name], 2))
		// A server logs each query once, so only packets can be copies. A reply is not counted, and may come twice.
		want, repeated := slices.Repeat(sampleRead, 2), int64(0)
		if name == "pcapng" {
			want, repeated = slices.Insert(slices.Clone(sampleRead), 6, sampleRead[1]), 6
		}
		if !slices.Equal(got, want) || summary.Packets != 14 || summary.Repeated != repeated ||
			summary.Queries != 12-repeated || summary.Broken != "" {
			t.Errorf("%s: got %q and %+v", name, got, summary)
		}
	}
}

func TestAFileThatIsCutOffGivesWhatItHasAndSaysSo(t *testing.T) {
	for _, name := range []string{"pcap", "pcapng", "dnstap", "pcap.gzip", "pcapng.zstd", "dnstap.gzip"} {
		content, unnoticed := everyForm()[name], 0
		for size := 24; size < len(content); size++ {
			got, summary, err := read(content[:size])
			if err != nil || !slices.Equal(got, sampleRead[:len(got)]) {
				t.Fatalf("%s, %d bytes: got %q and %v", name, size, got, err)
			}
			if !strings.HasPrefix(summary.Broken, "cut off") {
				unnoticed++
			}
			if size == len(content)-1 && !strings.HasSuffix(name, "zstd") && len(got) < len(sample)-1 {
				t.Errorf("%s gives only %q without its last byte", name, got)
			}
		}
		// Only the formats that mark no end can be cut between two records.
		if want := map[string]int{"pcap": len(sample), "pcapng": len(sample) + 1}[name]; unnoticed != want {
			t.Errorf("%s: %d cuts went unnoticed, want %d", name, unnoticed, want)
		}
	}
}

func TestMalformedPacketsAreCountedAndPassedOver(t *testing.T) {
	whole, arp := fetch.Frame(), append(make([]byte, 12), 0x08, 0x06, 0, 1)
	looping := append(bytes.Clone(fetch.Wire[:12]), 0xc0, 12, 0, 1, 0, 1)
	otherPort := bytes.Clone(whole)
	otherPort[37] = 123
	got, summary, _ := read(capturetest.Frames(layers.LinkTypeEthernet, noon,
		whole[:5], whole[:30], whole[:len(whole)-4], fetch.Segment(0, []byte("hello")), fetch.Segment(0, looping),
		fetch.OverTCP().Segment(1, []byte("GET / HTTP/1.1")), arp, otherPort, whole))
	messages := []string{sampleRead[0], "192.0.2.1 +0 tcp 0 garbled"}
	if want := []string{"Passed over 6 malformed packets of 9 in f.", "Passed over 2 packets of 9 in f, for another port or a protocol, link or tunnel that is not read."}; !slices.Equal(got, messages) || !slices.Equal(summary.Notes(), want) {
		t.Errorf("got %q and %q", got, summary.Notes())
	}
}

func TestEachLinkAndTunnel(t *testing.T) {
	frame := fetch.Frame()
	ip := frame[14:]
	outer := bytes.Clone(ip[:20])
	outer[3], outer[9] = byte(len(ip)+24), byte(layers.IPProtocolGRE)
	for _, c := range []struct {
		link   layers.LinkType
		header []byte
	}{
		{layers.LinkTypeRaw, nil},
		{layers.LinkTypeNull, []byte{2, 0, 0, 0}},
		{layers.LinkTypeEthernet, append(make([]byte, 12), 0x88, 0xa8, 0, 1, 0x81, 0, 0, 2, 8, 0)},
		{layers.LinkTypeLinuxSLL, []byte{0, 0, 0, 1, 0, 6, 14: 8, 0}},
		{layers.LinkTypeLinuxSLL2, []byte{8, 0, 9: 1, 19: 0}},
		{layers.LinkTypeEthernet, append(make([]byte, 12), 0x91, 0, 0, 1, 0x81, 0, 0, 2, 8, 0)},
		{layers.LinkTypeLinuxSLL, []byte{0, 0, 3, 1, 0, 16, 14: 8, 0}},
		{layers.LinkTypeLinuxSLL2, []byte{8, 0, 8: 3, 10, 0, 16, 19: 0}},
		{layers.LinkTypeRaw, append(outer, 0, 0, 8, 0)},
	} {
		got, _, err := read(capturetest.Frames(c.link, noon, slices.Concat(c.header, ip)))
		if !slices.Equal(got, sampleRead[:1]) {
			t.Errorf("%v with % x: got %q and %v", c.link, c.header, got, err)
		}
	}
}

func TestQueriesOverTCPAreFoundWhereverTheSegmentsEnd(t *testing.T) {
	tcp := fetch.OverTCP()
	stream := bytes.Repeat(append([]byte{0, byte(len(tcp.Wire))}, tcp.Wire...), 3)
	for size := 1; size <= len(stream); size++ {
		var frames [][]byte
		for at := 0; at < len(stream); at += size {
			frames = append(frames, tcp.Segment(uint32(at-40), stream[at:min(at+size, len(stream))]))
		}
		if size < len(tcp.Wire) {
			frames = slices.Insert(frames, 1, frames[0])
		}
		got, summary, _ := read(capturetest.Frames(layers.LinkTypeEthernet, noon, frames...))
		if !slices.Equal(got, slices.Repeat(sampleRead[6:], 3)) || summary.Malformed > 0 {
			t.Errorf("segments of %d: got %q and %+v", size, got, summary)
		}
	}
}

func TestOtherFilesAreRefused(t *testing.T) {
	for _, content := range [][]byte{[]byte("2027-08-10 192.0.2.1 20326\n"), make([]byte, 100)} {
		if _, _, err := read(content); !errors.Is(err, capture.ErrNoCapture) || fault.KindOf(err) != fault.BadInput {
			t.Errorf("%q: got %v", content, err)
		}
	}
	if _, _, err := read(capturetest.Frames(layers.LinkTypeLinuxUSB, noon)); fault.KindOf(err) != fault.BadInput {
		t.Errorf("a capture of USB: got %v", err)
	}
}

func TestADamagedDateDoesNotStretchTheCapture(t *testing.T) {
	_, summary, _ := read(capturetest.As("pcap", fetch, capturetest.Fetch(time.Unix(1, 0), "192.0.2.1"), sample[2]))
	if got := summary.Covered.Total(); got != 3 {
		t.Errorf("it covers %d seconds", got)
	}
}

func FuzzCapture(f *testing.F) {
	for _, content := range everyForm() {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		fuzztest.Bounded(t, func() error {
			_, summary, err := read(content)
			if strings.Contains(summary.Broken, "runtime error") {
				t.Error(summary.Broken)
			}
			return err
		})
	})
}

func FuzzFrames(f *testing.F) {
	for _, p := range sample {
		f.Add(p.Frame(), p.OverTCP().Frame())
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		got, _, err := read(capturetest.Frames(layers.LinkTypeEthernet, noon, first, second, fetch.Frame()))
		// What came over TCP without a handshake waits for the end of the file.
		got = slices.DeleteFunc(got, func(line string) bool { return strings.Fields(line)[2] == "tcp" })
		if max(len(first), len(second)) < 65535 && (err != nil || len(got) == 0 || got[len(got)-1] != sampleRead[0]) {
			t.Errorf("the packet after them was lost: %q, %v", got, err)
		}
	})
}
