package clients

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"halvard.example/rollcall/test/faults/record"
)

// readAnswer reads an answer that has arrived whole and claims success.
func readAnswer(call *record.Call, answer []byte) {
	var err error
	call.Outcome = record.Done
	switch call.Kind {
	case record.Delete, record.Sweep, record.Revoke, record.Visit, record.SaveSignals, record.DryRun:
	case record.Backup:
		err = json.Unmarshal(answer, &struct{ Heads *map[string]string }{&call.Heads})
	case record.ReadVerdicts:
		call.Export, err = record.ReadExport(bytes.NewReader(answer))
	case record.ReadJournal, record.ReadSigned:
		err = json.Unmarshal(answer, &call.Journal)
	case record.Cancel, record.ReadRun:
		err = json.Unmarshal(answer, &call.Standing)
	case record.ReadProgress, record.ReadRuns, record.ReadDeletions, record.ReadRevocations:
		err = readWrapped(call, answer)
	case record.Remedy, record.Observe, record.Explain, record.Owners, record.Size:
		var text bytes.Buffer
		err = json.Compact(&text, answer)
		call.Answer = strings.ReplaceAll(text.String(), call.Run, "RUN")
	default:
		err = json.Unmarshal(answer, &call.Report)
	}
	if err != nil {
		call.Outcome, call.Message = record.Broken, err.Error()
	}
}

// readWrapped takes from an answer what concerns the call's run.
func readWrapped(call *record.Call, answer []byte) error {
	var got struct {
		Run         record.Standing
		Fraction    float64
		CertainNoGo *record.Outlook `json:"certain_no_go"`
		Runs        []record.Standing
		Deletions   []record.Deletion
		Revocations []struct{ Member string }
	}
	err := json.Unmarshal(answer, &got)
	switch call.Kind {
	case record.ReadProgress:
		got.Run.Fraction, got.Run.CertainNoGo = got.Fraction, got.CertainNoGo
		call.Standing = &got.Run
	case record.ReadRuns:
		if i := slices.IndexFunc(got.Runs, func(r record.Standing) bool { return r.Name == call.Run }); i >= 0 {
			call.Standing = new(got.Runs[i])
		} else {
			call.Outcome, call.Message = record.Refused, call.Message+": not listed"
		}
	case record.ReadDeletions:
		call.Deletions = slices.DeleteFunc(got.Deletions, func(d record.Deletion) bool { return d.Name != call.Run })
	default:
		for _, revocation := range got.Revocations {
			call.Revoked = append(call.Revoked, revocation.Member)
		}
	}
	return err
}
