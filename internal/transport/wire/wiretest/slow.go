package wiretest

import (
	"io"
	"net"
	"testing"
	"time"
)

// SlowLink returns an address that leads to the given one, and passes so many bytes a second each way on each
// connection.
func SlowLink(t testing.TB, address string, rate int) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			go Trickle(near, far, rate)
			go Trickle(far, near, rate)
		}
	}()
	return listener.Addr().String()
}

// Trickle copies so many bytes a second until either side fails, and then closes to.
func Trickle(to io.WriteCloser, from io.Reader, rate int) {
	defer to.Close()
	buffer := make([]byte, 16<<10)
	for {
		n, err := from.Read(buffer)
		time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		if _, failure := to.Write(buffer[:n]); err != nil || failure != nil {
			return
		}
	}
}
