// Command traffic writes a day of made-up root traffic, for timing `rollcall import traffic`.
//
//	go run ./bench/traffic -packets 20000000 -sources 2000000 -format pcap > day.pcap
//
// Every source appears, and half of the packets come from a few busy ones. A fifth of the sources have IPv6, a third
// signal the keys 20326 and 38696, and a fiftieth fetch the keys in step every six hours.
package main

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/importer/capture/capturetest"
)

func main() {
	packets := flag.Int("packets", 20_000_000, "how many packets to write, beside the fleet's")
	sources := flag.Int("sources", 2_000_000, "how many addresses send them")
	format := flag.String("format", "pcap", "pcap, pcapng or dnstap")
	seed := flag.Uint64("seed", 1, "the seed of the draws")
	flag.Parse()
	write, ok := capturetest.Formats[*format]
	if !ok || *sources < 2 {
		log.Fatal("give a known format, and two sources or more")
	}
	out := bufio.NewWriterSize(os.Stdout, 1<<20)
	write(out, day(*packets, *sources, rand.New(rand.NewPCG(*seed, 0))))
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}

func address(source int) netip.Addr {
	scattered := binary.BigEndian.AppendUint32(nil, uint32(source)*2654435761)
	if source%5 == 0 {
		long := [16]byte{0x20, 0x01, 0x0d, 0xb8, 15: 0x53}
		copy(long[4:], scattered)
		return netip.AddrFrom16(long)
	}
	return netip.AddrFrom4([4]byte(scattered))
}

func day(packets, sources int, random *rand.Rand) iter.Seq[capturetest.Packet] {
	start := time.Date(2028, 6, 1, 0, 0, 0, 0, time.UTC)
	query := func(name string, rrtype uint16) capturetest.Packet {
		cookie := &dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: "0123456789abcdef"}
		return capturetest.Query(start, "::", name, rrtype, 1232, cookie)
	}
	fetch, signal := query(".", dns.TypeDNSKEY), query("_ta-4f66-9728.", dns.TypeNULL)
	var others []capturetest.Packet
	for i := range 1000 {
		others = append(others, query(fmt.Sprintf("www.name-%d.example.", i*i), dns.TypeA))
	}
	busy := rand.NewZipf(random, 1.1, 10, uint64(sources-1))
	return func(yield func(capturetest.Packet) bool) {
		for i := range packets {
			send := func(p capturetest.Packet, source int) {
				p.At, p.Client = start.Add(24*time.Hour/time.Duration(packets)*time.Duration(i)), address(source)
				yield(p)
			}
			if member := i % max(packets/4, 1); member < sources/50 {
				send(fetch, 50*member+1)
			}
			source := i / 2 % sources
			if i%2 == 0 {
				source = int(busy.Uint64())
			} else if i/2 >= sources {
				source = random.IntN(sources)
			}
			switch draw := random.IntN(100); {
			case draw < 10:
				send(fetch, source)
			case draw < 20 && source%3 == 0:
				send(signal, source)
			case draw == 20:
				send(fetch.Truncated(), source)
			case draw == 21:
				send(fetch.OverTCP(), source)
			default:
				send(others[random.IntN(len(others))], source)
			}
		}
	}
}
