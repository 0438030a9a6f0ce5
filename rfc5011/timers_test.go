package rfc5011_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

func TestTimers(t *testing.T) {
	const h, d = input.Hour, input.Day
	for _, c := range []struct{ ttl, signatureLeft, query, retry, holdDown int64 }{
		{48 * h, keyset.Never, d, 17280, 30 * d},
		{300, keyset.Never, h, h, 30 * d},
		{40 * d, keyset.Never, 15 * d, d, 40 * d},
		{48 * h, 20 * h, 10 * h, 2 * h, 30 * d},
		{48 * h, -1, h, h, 30 * d},
	} {
		got := [3]int64{
			rfc5011.QueryInterval(c.ttl, c.signatureLeft), rfc5011.RetryTime(c.ttl, c.signatureLeft),
			rfc5011.AddHoldDown(c.ttl),
		}
		if want := [3]int64{c.query, c.retry, c.holdDown}; got != want {
			t.Errorf("TTL %d, signature %d: got %v, want %v", c.ttl, c.signatureLeft, got, want)
		}
	}
}
