package record

import "testing"

func TestABackupMustFitTheJournalsAroundIt(t *testing.T) {
	entries := []Entry{{Hash: "a"}, {Hash: "b"}, {Hash: "c"}}
	calls := []*Call{
		{Kind: ReadJournal, Run: "run", Sent: 1, Answered: 2, Journal: &Journal{Entries: entries[:2]}},
		{Kind: ReadJournal, Run: "run", Sent: 5, Answered: 6, Journal: &Journal{Entries: entries}},
	}
	for _, c := range []struct {
		why     string
		outcome Outcome
		heads   map[string]string
		want    int
	}{
		{"it has what was read", Done, map[string]string{"run": "b"}, 0},
		{"it has more", Done, map[string]string{"run": "c", "other": "x"}, 0},
		{"it got no answer", Unknown, nil, 0},
		{"it lacks an entry", Done, map[string]string{"run": "a"}, 1},
		{"it lacks the run", Done, nil, 1},
		{"it has another history", Done, map[string]string{"run": "x"}, 1},
		{"it does not verify", Refused, nil, 1},
	} {
		backup := &Call{Kind: Backup, Sent: 3, Answered: 4, Outcome: c.outcome, Heads: c.heads}
		if got := CheckBackups([]*Call{backup}, calls); len(got) != c.want {
			t.Errorf("%s: got %v", c.why, got)
		}
	}
}
