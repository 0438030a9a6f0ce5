package profile

import "testing"

func TestVersionsMapToProfiles(t *testing.T) {
	for _, c := range []struct{ program, version, want string }{
		{"knot", "5.6.0-1+deb12u1", "knot-5.6"},
		{"knot", "5.60.1", "knot"},
		{"knot", "6.0.8", "knot"},
		{"knot", "", "knot"},
		{"resolved", "252", "resolved-252"},
		{"dnsmasq", "2.91rc1", "dnsmasq-2.91"},
		{"bind", "5.6.0", "bind"},
	} {
		got := ForRelease(c.program, c.version)
		if got != c.want || Program(got) != c.program {
			t.Errorf("%s %s is %s, a release of %s; want %s", c.program, c.version, got, Program(got), c.want)
		}
	}
	if got := Program("knot-of-my-own"); got != "knot-of-my-own" {
		t.Errorf("a custom profile is a release of %s", got)
	}
}

func TestAProgramIsNoBetterThanAnyOfItsReleases(t *testing.T) {
	for _, release := range releaseProfiles() {
		program, _ := Builtin(Program(release.Name))
		rest := *release
		rest.Name = program.Name
		rest.MaxReply = min(release.MaxReply, program.MaxReply)
		rest.NeedsValidUpstream = release.NeedsValidUpstream || program.NeedsValidUpstream
		rest.TakesFirstError = release.TakesFirstError || program.TakesFirstError
		rest.ShrinksOnTimeout = release.ShrinksOnTimeout && program.ShrinksOnTimeout
		rest.CacheFollowsClock = release.CacheFollowsClock || program.CacheFollowsClock
		rest.ForwarderRetriesExpired = release.ForwarderRetriesExpired && program.ForwarderRetriesExpired
		rest.CookieBytes = max(release.CookieBytes, program.CookieBytes)
		rest.RepeatsReplyFor = max(release.RepeatsReplyFor, program.RepeatsReplyFor)
		rest.MostSignatures = max(release.MostSignatures, program.MostSignatures) // Zero is no limit.
		rest.KeepsTwiceBadSet = release.KeepsTwiceBadSet || program.KeepsTwiceBadSet
		if program.AfterPause == MayForgetState {
			rest.AfterPause = MayForgetState
		}
		if rest != *program {
			t.Errorf("%s is not known to be at least as good as %s", release.Name, program.Name)
		}
	}
}
