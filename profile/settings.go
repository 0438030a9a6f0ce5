package profile

import (
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Setting is one field of a profile, as users name it.
type Setting struct {
	Name, Description string
	field             func(*Profile) value
}

// Value returns the setting's value in a profile, as users write it.
func (s Setting) Value(p *Profile) string { return s.field(p).String() }

// Settings lists everything that a custom profile can change.
func Settings() []Setting { return settings }

// Derive returns a copy of base with some settings changed. Lists are separated by spaces.
func Derive(name string, base *Profile, changes map[string]string) (*Profile, error) {
	derived := *base
	derived.Name = name
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		i := slices.IndexFunc(settings, func(s Setting) bool { return s.Name == key })
		if i < 0 {
			return nil, input.Unknown("setting", key, settingNames())
		}
		if err := settings[i].field(&derived).Set(changes[key]); err != nil {
			cause := fault.From(err)
			return nil, fault.BadInputf("%s: %s", key, cause.Message).WithFix("%s", cause.Fix)
		}
	}
	if _, given := changes["sends_signals"]; !given && base.TracksKeys && !derived.TracksKeys {
		derived.SendsSignals = false // Otherwise a client's signals could pass for evidence of this program's keys.
	}
	return &derived, nil
}

func settingNames() []string {
	names := make([]string, len(settings))
	for i, s := range settings {
		names[i] = s.Name
	}
	return names
}

const year = 366 * day

var settings = []Setting{
	{"tracks_keys", "It can follow RFC 5011.",
		func(p *Profile) value { return flag{&p.TracksKeys} }},
	{"add_hold_down", "How long a new key stays pending.",
		func(p *Profile) value { return duration{&p.AddHoldDown, 0, 10 * year} }},
	{"hold_down_covers_ttl", "A new key stays pending for the key set's TTL, if that is longer.",
		func(p *Profile) value { return flag{&p.HoldDownCoversTTL} }},
	{"remove_hold_down", "How long a revoked key is remembered.",
		func(p *Profile) value { return duration{&p.RemoveHoldDown, 0, 10 * year} }},
	{"remove_hold_down_while_absent",
		"The remove hold-down runs from when a revoked key is first missed, not from its revocation.",
		func(p *Profile) value { return flag{&p.RemoveHoldDownWhileAbsent} }},
	{"needs_two_sightings", "A pending key must have been seen twice.",
		func(p *Profile) value { return flag{&p.NeedsTwoSightings} }},
	{"promotes_unverified", "A pending key whose hold-down has ended is trusted before the reply is verified.",
		func(p *Profile) value { return flag{&p.PromotesUnverified} }},
	{"promotes_at_start", "A restart trusts a pending key whose hold-down has ended.",
		func(p *Profile) value { return flag{&p.PromotesAtStart} }},
	{"distrusts_later_keys",
		"If it starts with its clock behind the date on which it accepted a key, that key is pending until then.",
		func(p *Profile) value { return flag{&p.DistrustsLaterKeys} }},
	{"stateless_until_verified",
		"It stores nothing before its first verified set, so until then each start reads its configuration.",
		func(p *Profile) value { return flag{&p.StatelessUntilVerified} }},
	{"trusts_all_at_first_start", "With no stored state, every key in the first verified set is trusted at once.",
		func(p *Profile) value { return flag{&p.TrustsAllAtFirstStart} }},
	{"drops_unpublished_ds", "A configured DS whose key is not in the first verified set is discarded.",
		func(p *Profile) value { return flag{&p.DropsUnpublishedDS} }},
	{"saves_only_published", "A configured key that is not in the first verified set is trusted only until the next " +
		"restart, unless it is learned by then.",
		func(p *Profile) value { return flag{&p.SavesOnlyPublished} }},
	{"keeps_absent_pending", "A pending key absent from a verified set is kept, and its hold-down starts again.",
		func(p *Profile) value { return flag{&p.KeepsAbsentPending} }},
	{"unverified_resets_timers", "A pending key in an unverified set starts its unfinished hold-down again.",
		func(p *Profile) value { return flag{&p.UnverifiedResetsTimers} }},
	{"keeps_missing_for", "How long an unpublished key stays trusted; 0s is for ever.",
		func(p *Profile) value { return duration{&p.KeepsMissingFor, 0, 10 * year} }},
	{"installs_reseed", "Newly installed anchors join the stored state instead of being ignored.",
		func(p *Profile) value { return flag{&p.InstallsReseed} }},
	{"after_pause", "What has become of its stored state when validation is turned on again.",
		func(p *Profile) value { return oneOf(&p.AfterPause, "kept", "forgotten", "worse-of-both") }},
	{"when_read_only", "What it does when it cannot write its state.",
		func(p *Profile) value { return oneOf(&p.WhenReadOnly, "continues", "refuses-to-start", "exits") }},
	{"learns_only_what_it_writes", "While it runs on a read-only state, no new key becomes pending.",
		func(p *Profile) value { return flag{&p.LearnsOnlyWhatItWrites} }},
	{"static_needs_writable_state", "when_read_only applies even if its anchors are static.",
		func(p *Profile) value { return flag{&p.StaticNeedsWritableState} }},
	{"writes_once_verified", "It first writes its state when a set verifies or revokes an anchor, " +
		"so when_read_only applies only from then on.",
		func(p *Profile) value { return flag{&p.WritesOnceVerified} }},

	{"sends_signals", "It sends RFC 8145 key-tag signals. Turning tracks_keys off turns this off, unless it is given.",
		func(p *Profile) value { return flag{&p.SendsSignals} }},
	{"signals_only_published", "Its signals may leave out a trusted key that is no longer published.",
		func(p *Profile) value { return flag{&p.SignalsOnlyPublished} }},
	{"revocation_needs_other_signer", "A revocation counts only in a set that another anchor verifies.",
		func(p *Profile) value { return flag{&p.RevocationNeedsOtherSigner} }},
	{"ignores_revoked_ds", "It does not recognise the revocation of an anchor that it holds only as a DS.",
		func(p *Profile) value { return flag{&p.IgnoresRevokedDS} }},
	{"revocation_resets_pending",
		"An unfinished hold-down is abandoned once every anchor that first vouched for the key is revoked.",
		func(p *Profile) value { return flag{&p.RevocationResetsPending} }},
	{"unrevoked_restarts_timer", "A revoked key seen again without its revoke bit starts its remove hold-down again.",
		func(p *Profile) value { return flag{&p.UnrevokedRestartsTimer} }},
	{"static_drops_revoked", "A static anchor is dropped, until the next restart, when it is seen revoked.",
		func(p *Profile) value { return flag{&p.StaticDropsRevoked} }},
	{"when_all_revoked", "What it does once every tracked anchor is revoked.",
		func(p *Profile) value {
			return oneOf(&p.WhenAllRevoked, "stops-validating", "stops-at-restart", "stays-bogus")
		}},
	{"flood_when_revoked", "The gap between extra key queries while a revoked key is published; 0s is none.",
		func(p *Profile) value { return duration{&p.FloodWhenRevoked, 0, year} }},

	{"probe_jitter", "The most by which a probe interval is shortened at random.",
		func(p *Profile) value { return share{&p.ProbeJitterPPB, 5 * tenth} }},
	{"probe_uses_capped_ttl", "Probe intervals follow the TTL after max_ttl, not the original.",
		func(p *Profile) value { return flag{&p.ProbeUsesCappedTTL} }},
	{"probe_uses_stored_ttl",
		"Probe intervals follow the shortest TTL stored with its anchors, not the root's present one.",
		func(p *Profile) value { return flag{&p.ProbeUsesStoredTTL} }},
	{"probe_ignores_expiry", "Probe intervals do not shrink as the signature nears its expiry.",
		func(p *Profile) value { return flag{&p.ProbeIgnoresExpiry} }},
	{"probe_retry", "The wait after a failed probe; 0s is RFC 5011's retry time.",
		func(p *Profile) value { return duration{&p.ProbeRetry, 0, year} }},
	{"retries_only_silence", "After a reply that it cannot verify, it waits the usual probe interval instead.",
		func(p *Profile) value { return flag{&p.RetriesOnlySilence} }},
	{"stalls_without_state", "While it has no state, or cannot write it, two replies that it cannot verify, " +
		"an hour apart, stop its probes until the next restart.",
		func(p *Profile) value { return flag{&p.StallsWithoutState} }},
	{"stalls_at_removal", "If the probe that should forget a revoked key gets no reply, " +
		"its probes stop until the next restart.",
		func(p *Profile) value { return flag{&p.StallsAtRemoval} }},
	{"keeps_probe_time", "After a restart it may also probe when it would have without one. Faults leave it unknown.",
		func(p *Profile) value { return flag{&p.KeepsProbeTime} }},
	{"may_probe_when_static", "With static anchors it may renew its copy at half time. Faults leave it unknown.",
		func(p *Profile) value { return flag{&p.MayProbeWhenStatic} }},
	{"probe_while_missing", "The probe interval while a trusted key is unpublished; 0s is the usual one.",
		func(p *Profile) value { return duration{&p.ProbeWhileMissing, 0, year} }},
	{"wakes_at_hold_down", "It also probes at the moment when a hold-down ends.",
		func(p *Profile) value { return flag{&p.WakesAtHoldDown} }},
	{"keeps_first_reply", "Its anchors see only the first reply to a probe, even if another server has a valid set. " +
		"Its forwarders get a set that expires in its cache until the TTL ends.",
		func(p *Profile) value { return flag{&p.KeepsFirstReply} }},
	{"hands_on_first_reply", "A client that disables checking may get its first reply, though that is unsound " +
		"and another server has a valid set. Such a client is unknown meanwhile.",
		func(p *Profile) value { return flag{&p.HandsOnFirstReply} }},
	{"failed_probe", "What a failed probe does to the cached key set.",
		func(p *Profile) value {
			return oneOf(&p.FailedProbe, "leaves-cache", "overwrites-cache", "evicts-cache")
		}},
	{"client_fetches_are_seen", "A fetch for a client counts as a sighting, like a probe.",
		func(p *Profile) value { return flag{&p.ClientFetchesAreSeen} }},
	{"probes_follow_clock", "Its next probe is a date, so setting its clock back puts that off.",
		func(p *Profile) value { return flag{&p.ProbesFollowClock} }},

	{"algorithms", "The signature algorithms that it can verify.",
		func(p *Profile) value { return algorithms{&p.Algorithms} }},
	{"max_ttl", "The longest that it caches anything; 0s is no cap.",
		func(p *Profile) value { return duration{&p.MaxTTL, 0, year} }},
	{"retry_when_failing", "The wait before it fetches again while failing.",
		func(p *Profile) value { return duration{&p.RetryWhenFailing, 1, year} }},
	{"user_query_gap", "While failing, it fetches anew for each uncached name, and each user asks for one this " +
		"often; 0s is a program that does not.",
		func(p *Profile) value { return duration{&p.UserQueryGap, 0, year} }},
	{"queries_without_tcp", "The key queries that each such name causes while a truncated reply leads nowhere.",
		func(p *Profile) value { return number{&p.QueriesWithoutTCP, 1, 1000} }},
	{"most_without_tcp", "The most of those that it sends in a second.",
		func(p *Profile) value { return number{&p.MostWithoutTCP, 1, 1000} }},
	{"bogus_ttl", "The wait after a bogus reply, if longer than retry_when_failing.",
		func(p *Profile) value { return duration{&p.BogusTTL, 0, year} }},
	{"skew", "The clock error that it tolerates, as a share of the signature's validity.",
		func(p *Profile) value { return share{&p.SkewPPB, 10 * tenth} }},
	{"min_skew", "The least clock error that it tolerates.",
		func(p *Profile) value { return duration{&p.MinSkew, 0, year} }},
	{"max_skew", "The most clock error that it tolerates.",
		func(p *Profile) value { return duration{&p.MaxSkew, 0, year} }},
	{"skew_at_expiry", "The tolerance applies after expiry as well as before inception.",
		func(p *Profile) value { return flag{&p.SkewAtExpiry} }},
	{"waits_for_clock", "It ignores the signatures' dates until its clock has been set.",
		func(p *Profile) value { return flag{&p.WaitsForClock} }},
	{"cache_follows_clock", "What it caches, bogus or not, lasts until a date, so setting its clock back prolongs it.",
		func(p *Profile) value { return flag{&p.CacheFollowsClock} }},
	{"failure_follows_clock", "After a fetch that got no key set it waits until a date, " +
		"so setting its clock back prolongs the failure.",
		func(p *Profile) value { return flag{&p.FailureFollowsClock} }},
	{"forwarder_retries_expired", "If it forwards, cache_follows_clock does not prolong " +
		"a set that it took for expired, unless a cache relayed that from the root.",
		func(p *Profile) value { return flag{&p.ForwarderRetriesExpired} }},
	{"keeps_expired_set", "As a cache with fixed anchors, it hands on a set that has expired until the TTL ends.",
		func(p *Profile) value { return flag{&p.KeepsExpiredSet} }},
	{"keeps_unchecked_copy", "As a cache that cannot validate, it gives clients that disable checking one copy " +
		"until the TTL ends, even if that has expired or has bad signatures.",
		func(p *Profile) value { return flag{&p.KeepsUncheckedCopy} }},
	{"repeats_reply_for", "As a cache, how long it goes on giving bad signatures to a client with keeps_first_reply " +
		"whose probe once got them.",
		func(p *Profile) value { return duration{&p.RepeatsReplyFor, 0, year} }},
	{"most_anchors", "With more anchors than this it rejects every key set; 0 is no limit.",
		func(p *Profile) value { return number{&p.MostAnchors, 0, 32} }},
	{"most_signatures", "It drops a key set's RRSIGs beyond this many, and is then unknown; 0 is no limit.",
		func(p *Profile) value { return number{&p.MostSignatures, 0, 64} }},
	{"keeps_twice_bad_set", "It may keep a key set with bad signatures by two of its anchors until the TTL ends.",
		func(p *Profile) value { return flag{&p.KeepsTwiceBadSet} }},
	{"erratic_as_cache", "It does not dependably hand the key set on, so its clients are unknown.",
		func(p *Profile) value { return flag{&p.ErraticAsCache} }},
	{"needs_every_algorithm", "Every algorithm of its anchors must sign both the key set and the zone's data.",
		func(p *Profile) value { return flag{&p.NeedsEveryAlgorithm} }},
	{"strict", "As a cache, it withholds a key set that it cannot validate.",
		func(p *Profile) value { return flag{&p.Strict} }},
	{"needs_valid_upstream", "It forwards without the CD bit, so a failing cache answers it with errors.",
		func(p *Profile) value { return flag{&p.NeedsValidUpstream} }},
	{"drops_cd_when_off", "It forwards without the CD bit once it has stopped validating.",
		func(p *Profile) value { return flag{&p.DropsCDWhenOff} }},
	{"sets_cd_when_off", "It forwards with the CD bit while it does not validate, in spite of needs_valid_upstream.",
		func(p *Profile) value { return flag{&p.SetsCDWhenOff} }},
	{"asks_without_cd_first",
		"It first forwards without the CD bit, and as a cache remembers the error that this brings.",
		func(p *Profile) value { return flag{&p.AsksWithoutCDFirst} }},
	{"asks_any_upstream", "It asks no other upstream after a bogus reply, so such a set from any of them fails it.",
		func(p *Profile) value { return flag{&p.AsksAnyUpstream} }},
	{"takes_first_error", "It passes on an error from one upstream, even if another could answer.",
		func(p *Profile) value { return flag{&p.TakesFirstError} }},
	{"gives_up_on_slow_cache", "It may give up on a cache that first tries a root site or a cache which is silent.",
		func(p *Profile) value { return flag{&p.GivesUpOnSlowCache} }},
	{"falls_back_when_bogus",
		"With forward_first, it also asks the root when it cannot validate its upstreams' key set.",
		func(p *Profile) value { return flag{&p.FallsBackWhenBogus} }},
	{"falls_back_after", "With forward_first, how long its upstreams must keep it waiting before it asks the root.",
		func(p *Profile) value { return duration{&p.FallsBackAfter, 0, year} }},
	{"shuns_upstream_for", "After its upstreams were silent it goes on failing for as long again, up to this.",
		func(p *Profile) value { return duration{&p.ShunsUpstreamFor, 0, year} }},

	{"edns", "Its UDP buffer in bytes.",
		func(p *Profile) value { return number{&p.EDNS, 512, 65535} }},
	{"max_reply", "As a cache, the most bytes that it sends over UDP.",
		func(p *Profile) value { return number{&p.MaxReply, 512, 65535} }},
	{"tries", "The tries in one fetch.",
		func(p *Profile) value { return number{&p.Tries, 1, MaxTries} }},
	{"tries_when_bogus",
		"The replies that it fetches, each from another server, before it gives a key set up as bogus.",
		func(p *Profile) value { return number{&p.TriesWhenBogus, 1, MaxTries} }},
	{"try_gap", "The wait between tries.",
		func(p *Profile) value { return duration{&p.TryGap, 1, minute} }},
	{"queries_per_try",
		"The queries that it sends in one try_gap while they are dropped over UDP, until it first fails.",
		func(p *Profile) value { return number{&p.QueriesPerTry, 1, MaxTries} }},
	{"keeps_connection_for", "How long it leaves a TCP connection open after the answer, unless the server closes it.",
		func(p *Profile) value { return duration{&p.KeepsConnectionFor, 0, hour} }},
	{"shrinks_on_timeout", "After a timeout it offers a smaller buffer.",
		func(p *Profile) value { return flag{&p.ShrinksOnTimeout} }},
	{"shrinks_to", "That buffer in bytes.",
		func(p *Profile) value { return number{&p.ShrinksTo, 512, 65535} }},
	{"tcp_after_timeouts", "The UDP timeouts after which it tries TCP; 0 is never.",
		func(p *Profile) value { return number{&p.TCPAfterTimeouts, 0, MaxTries} }},
	{"fallback_addresses", "With more root addresses than this, its tries run out before it turns to TCP " +
		"or a smaller buffer; 0 is no limit.",
		func(p *Profile) value { return number{&p.FallbackAddresses, 0, 64} }},
	{"stays_on_tcp", "Once any of its caches has left it without a reply, it asks only over TCP until it gets an " +
		"answer or loses its state.",
		func(p *Profile) value { return flag{&p.StaysOnTCP} }},
	{"waits_for_tcp", "After a truncated reply it may stay with a root site whose TCP does not answer.",
		func(p *Profile) value { return flag{&p.WaitsForTCP} }},
	{"passes_on_silence", "As a cache, it keeps its clients waiting while its own caches are off.",
		func(p *Profile) value { return flag{&p.PassesOnSilence} }},
	{"relays_transport", "As a cache, it passes each query for the key set on, by the transport on which that came.",
		func(p *Profile) value { return flag{&p.RelaysTransport} }},
	{"cookie_bytes", "What a cookie adds to a reply between it and another program that has them.",
		func(p *Profile) value { return number{&p.CookieBytes, 0, 255} }},
	{"gives_up_on_silent_sites", "It may give up while root sites are out for all its tries but one.",
		func(p *Profile) value { return flag{&p.GivesUpOnSilentSites} }},
}
