package stored_test

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func TestARealRolloverIsJudgedAnewBeforeAKeyIsRevoked(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		read := func(args ...string) (r report.Report) {
			check(t, json.Unmarshal(rollcall(t, u.data(), append(args, "--json")...), &r))
			return r
		}
		stored := read("report", "real")
		if stored.EarlierModel == "" {
			t.Skip("this release has the model that wrote the archive")
		}
		history := must.Have(u.ledger(t).History("real"))
		for _, command := range [][]string{{"report", "real"}, {"runs"}} {
			shown := string(rollcall(t, u.data(), command...))
			if !strings.Contains(shown, "model "+stored.EarlierModel) {
				t.Errorf("%s passes off the decision as today's:\n%s", command[0], shown)
			}
		}
		var output bytes.Buffer
		revoke := []string{
			"step", "real", "revoke", "--performed", "2027-04-11", "--note", "third", "--reason",
			"agreed", "--data", u.data(),
		}
		if code := cli.Main(revoke, &output, &output); code != 3 || len(read("report", "real").Phases) != 3 {
			t.Errorf("revoke exits with %d: %s", code, &output)
		}

		anew := read("amend", "real", "--new-model")
		publish := anew.Phases[1]
		if anew.EarlierModel != "" || publish.EarlierRule() ||
			!publish.From.Equal(time.Date(2027, 1, 11, 14, 5, 0, 0, time.UTC)) || len(anew.Forecast) != 1 {
			t.Errorf("publish is from %s with %+v, and %d phases are forecast",
				publish.From, publish.Limit, len(anew.Forecast))
		}
		for _, entry := range history.Entries {
			if entry.Kind != journal.KindReport && entry.Kind != journal.KindForecast {
				continue
			}
			var kept report.Phase
			check(t, json.Unmarshal(rollcall(t, u.data(), "journal", "real", "--report",
				strconv.Itoa(entry.Seq), "--json"), &kept))
			if kept.Digest != entry.Seal.Digest || kept.Decision != entry.Seal.Decision {
				t.Errorf("entry %d sealed %+v, and now shows %s with the digest %s",
					entry.Seq, entry.Seal, kept.Decision, kept.Digest)
			}
		}
	})
}
