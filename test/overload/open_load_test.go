package overload

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/known"
)

func knownIf(t *testing.T, shows bool, what string) {
	t.Helper()
	var wrong error
	expected := errors.New(what)
	if shows {
		wrong = expected
	}
	known.Issue(t, wrong, expected)
}

// afterBursts returns the queries that a site with 150 connections drops after the step.
func afterBursts(t *testing.T, first, second string) int64 {
	t.Helper()
	const group = static + "software: unbound, count: "
	c := trial{ttl: "2d", end: "2h", sites: "{name: a, tcp_connections: 150}"}.with(group+first, group+second)
	return rehearse(t, jobOf(t, overTCP(c), 1)).phases[1].Sites[0].TCP.Dropped
}

func TestABurstFitsTheFreeConnectionsAfterAnEarlierOverload(t *testing.T) {
	knownIf(t, afterBursts(t, "200, born: 100s", "100, born: 5000s") > 0, "100 queries do not fit 150 connections")
}
