package profile

import "strings"

// releases lists the releases that have a name of their own, and what each does better than its program's profile.
// That profile takes the worse of all of them, so a release with no entry here is never judged too kindly.
var releases = []struct {
	program func() *Profile
	series  string
	differs func(*Profile)
}{
	{unbound, "1.17", func(p *Profile) { p.MaxReply, p.MostSignatures = 4096, 0 }},
	{unbound, "1.18", nil},
	{unbound, "1.22", nil},
	{bind, "9.18", func(p *Profile) { p.KeepsTwiceBadSet, p.AfterPause = false, ForgetsState }},
	{bind, "9.20", func(p *Profile) {
		p.CacheFollowsClock, p.CookieBytes = false, 28
		p.AfterPause = KeepsState
	}},
	{knot, "5.6", func(p *Profile) { p.NeedsValidUpstream = false }},
	{knot, "5.7", nil},
	{powerDNS, "4.8", func(p *Profile) { p.RepeatsReplyFor = 0 }},
	{powerDNS, "5.2", func(p *Profile) { p.ForwarderRetriesExpired = true }},
	{dnsmasq, "2.90", func(p *Profile) { p.ShrinksOnTimeout = true }},
	{dnsmasq, "2.91", nil},
	{resolved, "252", func(p *Profile) { p.NeedsValidUpstream, p.TakesFirstError = false, false }},
	{resolved, "257", nil},
}

func releaseProfiles() []*Profile {
	profiles := make([]*Profile, len(releases))
	for i, release := range releases {
		p := release.program()
		p.Name += "-" + release.series
		if release.differs != nil {
			release.differs(p)
		}
		profiles[i] = p
	}
	return profiles
}

// ForRelease returns the built-in profile's name for a program's version, such as knot-5.6 for knot and 5.6.0-1.
// For a version that has no profile of its own, it returns the program's name.
func ForRelease(program, version string) string {
	for _, p := range builtins {
		series, isRelease := strings.CutPrefix(p.Name, program+"-")
		rest, matches := strings.CutPrefix(version, series)
		if isRelease && matches && (rest == "" || rest[0] < '0' || rest[0] > '9') {
			return p.Name
		}
	}
	return program
}

// Program returns a built-in profile's name without its release. It returns any other name as it is.
func Program(name string) string {
	if _, ok := Builtin(name); ok {
		name, _, _ = strings.Cut(name, "-")
	}
	return name
}
