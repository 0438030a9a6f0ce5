package profile

import (
	"slices"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
)

const (
	minute, hour, day = input.Minute, input.Hour, input.Day

	tenth = 100_000_000 // in parts per billion

	// userQueryGap is an assumption, not a measurement: each user asks for an uncached name every five minutes.
	userQueryGap = 5 * minute
)

const (
	rsa     Algorithms = 1<<dns.RSASHA1 | 1<<dns.RSASHA1NSEC3SHA1 | 1<<dns.RSASHA256 | 1<<dns.RSASHA512
	ecdsa   Algorithms = 1<<dns.ECDSAP256SHA256 | 1<<dns.ECDSAP384SHA384
	edwards Algorithms = 1<<dns.ED25519 | 1<<dns.ED448

	// Deployed holds the algorithms that any built-in profile verifies.
	Deployed = rsa | ecdsa | edwards
)

var builtins = append(
	[]*Profile{rfc5011(), unbound(), bind(), knot(), powerDNS(), dnsmasq(), resolved()}, releaseProfiles()...)

// Builtin returns the named built-in profile, which callers must not change.
func Builtin(name string) (*Profile, bool) {
	i := slices.IndexFunc(builtins, func(p *Profile) bool { return p.Name == name })
	if i < 0 {
		return nil, false
	}
	return builtins[i], true
}

// Names lists the built-in profiles.
func Names() []string {
	names := make([]string, len(builtins))
	for i, p := range builtins {
		names[i] = p.Name
	}
	return names
}

func rfc5011() *Profile {
	p := common("rfc5011")
	p.HoldDownCoversTTL = true
	p.RevocationResetsPending = true
	p.RemoveHoldDownWhileAbsent = true
	return p
}

// common is the RFC without three rules that none of the real programs follows.
func common(name string) *Profile {
	return &Profile{
		Name:                 name,
		TracksKeys:           true,
		SendsSignals:         true,
		AddHoldDown:          30 * day,
		RemoveHoldDown:       30 * day,
		InstallsReseed:       true,
		ClientFetchesAreSeen: true,
		Algorithms:           Deployed,
		RetryWhenFailing:     15 * minute,
		EDNS:                 1232,
		MaxReply:             4096,
		Tries:                3,
		TriesWhenBogus:       1,
		TryGap:               2,
		QueriesPerTry:        1,
		QueriesWithoutTCP:    1,
		MostWithoutTCP:       50,
		KeepsConnectionFor:   hour,
		ShrinksTo:            1472,
		PassesOnSilence:      true,
	}
}

func unbound() *Profile {
	p := common("unbound")
	p.NeedsTwoSightings = true
	p.PromotesUnverified = true
	p.DropsUnpublishedDS = true
	p.KeepsMissingFor = 366 * day
	p.UnrevokedRestartsTimer = true
	p.InstallsReseed = false
	p.WhenReadOnly = Exits
	p.WritesOnceVerified = true
	p.FailureFollowsClock = true
	p.ProbeJitterPPB = tenth
	p.ProbeUsesCappedTTL = true
	p.FailedProbe = EvictsCache
	p.MaxTTL = day
	p.BogusTTL = minute
	p.RetryWhenFailing = 5
	p.SkewPPB = tenth
	p.MinSkew = hour
	p.MaxSkew = day
	p.SkewAtExpiry = true
	p.MaxReply = 1232
	p.Tries, p.QueriesPerTry = 5, 8
	p.KeepsConnectionFor = minute
	p.TriesWhenBogus = 5
	p.HandsOnFirstReply = true
	p.IgnoresRevokedDS = true
	p.MostSignatures = 8
	p.WaitsForTCP = true
	p.DropsCDWhenOff = true
	p.AsksWithoutCDFirst = true
	p.FallsBackAfter = 11 * minute
	p.ShunsUpstreamFor = 15 * minute
	p.ShrinksOnTimeout = true
	p.ProbesFollowClock, p.CacheFollowsClock = true, true
	p.KeepsExpiredSet = true
	return p
}

func bind() *Profile {
	p := common("bind")
	p.PromotesAtStart = true
	p.DistrustsLaterKeys = true
	p.StatelessUntilVerified = true
	p.TrustsAllAtFirstStart = true
	p.SavesOnlyPublished = true
	p.KeepsAbsentPending = true
	p.UnverifiedResetsTimers = true
	p.InstallsReseed = false
	p.AfterPause = MayForgetState
	p.WhenReadOnly = RefusesToStart
	p.LearnsOnlyWhatItWrites = true
	p.StaticNeedsWritableState = true
	p.StaticDropsRevoked = true
	p.WhenAllRevoked = StopsAtRestart
	p.ProbeRetry = hour
	p.RetriesOnlySilence = true
	p.StallsWithoutState = true
	p.StallsAtRemoval = true
	p.KeepsProbeTime = true
	p.ProbeWhileMissing = hour
	p.WakesAtHoldDown = true
	p.KeepsFirstReply = true
	p.HandsOnFirstReply = true
	p.FallsBackWhenBogus = true
	p.FailedProbe = OverwritesCache
	p.ClientFetchesAreSeen = false
	p.MaxTTL = 7 * day
	p.MaxReply = 1232
	p.BogusTTL = 30
	p.RetryWhenFailing = 2
	p.Tries, p.TryGap = 10, 1
	p.KeepsConnectionFor = 0
	p.TriesWhenBogus = 13
	p.ProbesFollowClock, p.CacheFollowsClock = true, true
	p.KeepsExpiredSet = true
	p.KeepsTwiceBadSet = true
	p.WaitsForTCP = true
	p.CookieBytes = 30
	p.ShrinksOnTimeout, p.ShrinksTo = true, 512
	p.FallbackAddresses = 6
	return p
}

func knot() *Profile {
	p := common("knot")
	p.KeepsMissingFor = 120 * day
	p.SignalsOnlyPublished = true
	p.InstallsReseed = false
	p.WhenReadOnly = Exits
	p.RevocationNeedsOtherSigner = true
	p.WhenAllRevoked = StaysBogus
	p.ProbeUsesStoredTTL = true
	p.MayProbeWhenStatic = true
	p.ProbeIgnoresExpiry = true
	p.ClientFetchesAreSeen = false
	p.MaxTTL = day
	p.RetryWhenFailing = minute
	p.MaxReply = 1232
	p.Tries, p.QueriesPerTry = 5, 8
	p.KeepsConnectionFor = 12
	p.TCPAfterTimeouts, p.FallbackAddresses = 2, 4
	p.StaysOnTCP, p.WaitsForTCP = true, true
	p.HandsOnFirstReply = true
	p.KeepsUncheckedCopy = true
	p.NeedsValidUpstream, p.SetsCDWhenOff = true, true
	p.AsksAnyUpstream = true
	p.TriesWhenBogus = 5
	p.UserQueryGap = userQueryGap
	p.QueriesWithoutTCP = 44
	return p
}

// static is the base of the programs that do not implement RFC 5011.
func static(name string) *Profile {
	p := common(name)
	p.TracksKeys, p.SendsSignals = false, false
	p.WhenAllRevoked = StaysBogus
	p.RetryWhenFailing = minute
	return p
}

func powerDNS() *Profile {
	p := static("powerdns")
	p.MaxTTL = day
	p.BogusTTL = hour
	p.GivesUpOnSlowCache = true
	p.GivesUpOnSilentSites = true
	p.RepeatsReplyFor = day
	p.MostAnchors = 9
	p.CacheFollowsClock = true
	p.AsksAnyUpstream = true
	p.UserQueryGap = userQueryGap
	p.QueriesWithoutTCP, p.MostWithoutTCP = 7, 350
	p.MinSkew, p.MaxSkew = minute, minute
	p.MaxReply = 1232
	p.Tries, p.QueriesPerTry = 4, 2
	return p
}

func dnsmasq() *Profile {
	p := static("dnsmasq")
	p.RelaysTransport = true
	p.WaitsForTCP = true
	p.ShrinksTo = 1232
	p.NeedsValidUpstream = true
	p.TakesFirstError = true
	p.AsksAnyUpstream = true
	p.UserQueryGap = userQueryGap
	p.MaxReply = 1232
	p.Tries = 5
	return p
}

func resolved() *Profile {
	p := static("resolved")
	p.ErraticAsCache = true
	p.TakesFirstError = true
	p.NeedsValidUpstream = true
	p.StaticDropsRevoked = true
	p.Algorithms &^= 1 << dns.ED448
	p.DropsCDWhenOff = true
	p.MaxTTL = 2 * hour
	p.RetryWhenFailing = 10
	p.SkewPPB = tenth
	p.MaxSkew = 70 * minute
	p.SkewAtExpiry = true
	p.Tries, p.TryGap = MaxTries, 5
	p.EDNS = 1472
	return p
}
