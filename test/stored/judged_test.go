package stored_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/report"
)

func TestARealRolloverIsJudgedAnewBeforeAKeyIsRevoked(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		read := func(args ...string) (r report.Report) {
			check(t, json.Unmarshal(rollcall(t, u.data(), append(args, "--json")...), &r))
			return r
		}
		stored := read("report", "real")
		for _, command := range [][]string{{"report", "real"}, {"runs"}} {
			if shown := string(rollcall(t, u.data(), command...)); !strings.Contains(shown, "model "+stored.EarlierModel) {
				t.Errorf("%s passes off the decision as today's:\n%s", command[0], shown)
			}
		}
		var output bytes.Buffer
		revoke := []string{"step", "real", "revoke", "--performed", "2027-04-11", "--note", "third", "--reason", "agreed", "--data", u.data()}
		if code := cli.Main(revoke, &output, &output); code != 3 || len(read("report", "real").Phases) != 3 {
			t.Errorf("revoke exits with %d: %s", code, &output)
		}

		anew := read("amend", "real", "--new-model")
		publish := anew.Phases[1]
		if publish.EarlierRule() || !publish.From.Equal(time.Date(2027, 1, 11, 14, 5, 0, 0, time.UTC)) || len(anew.Forecast) != 1 {
			t.Errorf("publish is from %s with %+v, and %d phases are forecast", publish.From, publish.Limit, len(anew.Forecast))
		}
	})
}
