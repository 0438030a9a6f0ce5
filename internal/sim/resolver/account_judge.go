package resolver

import "halvard.example/rollcall/verdict"

var opaque = Ending{Record: verdict.Record{Cause: verdict.Opaque}}

// Judge fills in a resolver's record for each phase, from the accounts of its
// behaviours: one, or one for each candidate of an opaque resolver.
func Judge(records []verdict.Record, accounts []Account) {
	Splice(accounts)
	var reconciled Ending
	for phase := range records {
		record := &opaque
		if len(accounts) > 0 {
			record = &accounts[0].Records[phase]
		}
		for i := 1; i < len(accounts); i++ {
			reconciled = reconcile(*record, accounts[i].Records[phase])
			record = &reconciled
		}
		records[phase] = record.Record
		records[phase].NewlyFailing = record.Verdict == verdict.Fails &&
			(phase == 0 || records[phase-1].Verdict != verdict.Fails)
	}
}

// PartlyOffline reports whether some of a resolver's candidates never ran in a phase, and others did.
func PartlyOffline(accounts []Account, phase int) bool {
	offline := 0
	for i := range accounts {
		if accounts[i].Records[phase].Cause == verdict.Offline {
			offline++
		}
	}
	return 0 < offline && offline < len(accounts)
}

// reconcile keeps the first candidate's details for as long as the others reach its verdict.
// It is known to trust only the keys that all of them do.
func reconcile(first, other Ending) Ending {
	serving := first.serving && other.serving
	risk := first.Risk
	trusts := first.Trusts & other.Trusts
	if risk == verdict.NoCause {
		risk = other.Risk
	}
	if first.Verdict != other.Verdict || first.Verdict == verdict.Unknown && first.Cause != other.Cause {
		first = opaque
	} else if first.Verdict == verdict.Fails {
		first.OpenAtEnd = first.OpenAtEnd || other.OpenAtEnd || first.FailingAtEnd != other.FailingAtEnd
		longer := int32(other.SecondsFailing - first.SecondsFailing)
		first.MayFailLonger = max(first.MayFailLonger, longer+other.MayFailLonger)
		first.MayFailLess = max(first.MayFailLess, other.MayFailLess-longer)
	}
	first.serving = serving
	first.Risk = risk
	first.Trusts = trusts
	if !serving {
		first.Risk = verdict.NoCause
	}
	return first
}
