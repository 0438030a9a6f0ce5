package dnskey_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/dnskey"
)

func TestAColouredLineIsNotDroppedInSilence(t *testing.T) {
	record := ". DS 1 8 2 " + strings.Repeat("1", 64)
	for line, refused := range map[string]bool{
		"\x1b[32m" + record: true, "\x1b[01;32m" + record + "\x1b[0m": true, record + " ; \x1b[32mnew": false,
	} {
		_, err := dnskey.Scan("f", []byte(record+"\n"+line))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "f:2: the line holds a terminal's") {
			t.Errorf("%q: got %v", line, err)
		}
	}
}
