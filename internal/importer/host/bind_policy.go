package host

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
)

// policyDefaults holds the times of a dnssec-policy, in seconds.
var policyDefaults = map[string]int64{
	"dnskey-ttl": input.Hour, "max-zone-ttl": input.Day, "parent-ds-ttl": input.Day,
	"parent-propagation-delay": input.Hour, "publish-safety": input.Hour, "purge-keys": 90 * input.Day,
	"retire-safety": input.Hour, "signatures-jitter": 12 * input.Hour, "signatures-refresh": 5 * input.Day,
	"signatures-validity": 14 * input.Day, "signatures-validity-dnskey": 14 * input.Day,
	"zone-propagation-delay": 5 * input.Minute,
}

// checkSigningPolicy takes the definition of a dnssec-policy.
func (c bindCheck) checkSigningPolicy(policy setting) {
	times := maps.Clone(policyDefaults)
	for _, s := range policy.block {
		if seconds, ok := bindSeconds(s.arg(0)); ok {
			times[s.name] = seconds
		}
	}
	shortest := min(times["signatures-validity"], times["signatures-validity-dnskey"])
	if 10*times["signatures-refresh"] >= 9*shortest || times["signatures-jitter"] > shortest && !c.before(9, 18, 27) {
		c.refuse(policy, "has a dnssec-policy whose signatures would not be renewed in time")
	}
	c.checkPolicyKeys(policy, times)
}

var policyKey = regexp.MustCompile(`^(?i)(?:key-directory |key-store \S+ )?lifetime (\S+) algorithm (\S+)` +
	`(?: tag-range (\d+) (\d+))?(?: (\d+))?$`)

// policyAlgorithms has BIND's short names for algorithms.
var policyAlgorithms = map[string]uint8{
	"NSEC3RSASHA1": dns.RSASHA1NSEC3SHA1, "ECDSA256": dns.ECDSAP256SHA256, "ECDSA384": dns.ECDSAP384SHA384,
}

// checkPolicyKeys wants each key to outlive its own rollover, and each algorithm to have both roles.
func (c bindCheck) checkPolicyKeys(policy setting, times map[string]int64) {
	spread, safety := times["zone-propagation-delay"], times["retire-safety"]
	toPublish := times["dnskey-ttl"] + times["publish-safety"] + spread
	toRetire := map[string]int64{
		"ksk": times["parent-ds-ttl"] + times["parent-propagation-delay"] + safety,
		"zsk": times["signatures-validity"] - times["signatures-refresh"] + times["max-zone-ttl"] + spread + safety,
	}
	rolesOf := map[string][]string{"ksk": {"ksk"}, "zsk": {"zsk"}, "csk": {"ksk", "zsk"}}
	roles := map[uint8][]string{}
	for _, key := range policy.child("keys").block {
		part := policyKey.FindStringSubmatch(key.spelled())
		if part == nil || rolesOf[key.name] == nil || !usableKey(policy, key, part) {
			c.refuse(key, "has the key "+mention{in: key}.String()+" in a dnssec-policy")
			continue
		}
		algorithm := policyAlgorithm(part[2])
		roles[algorithm] = append(roles[algorithm], rolesOf[key.name]...)
		if strings.EqualFold(part[1], "unlimited") {
			continue
		}
		lifetime, _ := bindSeconds(part[1]) // The grammar refuses any other word.
		tooShort := func(role string) bool { return lifetime <= max(toPublish, toRetire[role]) }
		if lifetime > 0 && slices.ContainsFunc(rolesOf[key.name], tooShort) {
			c.refuse(key, "has a key in a dnssec-policy whose lifetime is shorter than its rollover")
		}
	}
	for _, algorithm := range slices.Sorted(maps.Keys(roles)) {
		if !slices.Contains(roles[algorithm], "ksk") || !slices.Contains(roles[algorithm], "zsk") {
			c.refuse(policy, "has a dnssec-policy with only a ksk or a zsk for "+dns.AlgorithmToString[algorithm])
		}
	}
}

// policyAlgorithm returns zero for a name that it does not know.
func policyAlgorithm(name string) uint8 {
	number, _ := strconv.ParseUint(name, 10, 8)
	name = strings.ToUpper(name)
	return cmp.Or(policyAlgorithms[name], dns.StringToAlgorithm[name], uint8(number))
}

// usableKey takes the parts that policyKey has found.
func usableKey(policy, key setting, part []string) bool {
	number := func(i, otherwise int) int {
		n, _ := strconv.Atoi(cmp.Or(part[i], strconv.Itoa(otherwise))) // One that is too long counts as the largest.
		return n
	}
	const lastTag = 0xffff
	if number(3, 0) >= number(4, lastTag) || number(4, lastTag) > lastTag ||
		key.name == "csk" && policy.child("offline-ksk").isOn() {
		return false
	}
	switch algorithm := policyAlgorithm(part[2]); algorithm {
	case dns.RSASHA1, dns.RSASHA1NSEC3SHA1, dns.RSASHA256, dns.RSASHA512:
		bits := number(5, 2048)
		return bits >= 1024 && bits <= 4096 && (algorithm != dns.RSASHA1 || policy.child("nsec3param").name == "")
	default:
		return algorithm >= dns.ECDSAP256SHA256 && algorithm <= dns.ED448
	}
}

var (
	policyTime = regexp.MustCompile(`^(?:\d+|(?:\d+[wdhms])+|p\d+w|p(?:\d+y)?(?:\d+m)?(?:\d+d)?` +
		`(?:t(?:\d+h)?(?:\d+m)?(?:\d+s)?)?)$`)
	timePart  = regexp.MustCompile(`(\d+)([a-z]?)`)
	timeUnits = map[string]int64{
		"": 1, "s": 1, "m": input.Minute, "h": input.Hour, "d": input.Day, "w": 7 * input.Day, "y": 365 * input.Day,
	}
)

// bindSeconds reads a TTL or a duration of ISO 8601, in which a month has 31 days. It stops counting just past 32 bits.
func bindSeconds(text string) (seconds int64, ok bool) {
	text = strings.ToLower(text)
	dateEnds := 0
	if strings.HasPrefix(text, "p") {
		dateEnds = strings.Index(text+"t", "t")
	}
	for _, at := range timePart.FindAllStringSubmatchIndex(text, -1) {
		count, _ := strconv.ParseUint(text[at[2]:at[3]], 10, 33) // One that is too long counts as the largest.
		unit := timeUnits[text[at[4]:at[5]]]
		if unit == input.Minute && at[0] < dateEnds {
			unit = 31 * input.Day
		}
		seconds = min(seconds+int64(count)*unit, math.MaxUint32+1)
	}
	return seconds, policyTime.MatchString(text)
}

// checkUpdateRule takes a rule of an update-policy: grant or deny, who, the kind of match, mostly a name, and types.
func (c bindCheck) checkUpdateRule(rule setting) {
	kind, name := strings.ToLower(rule.arg(1)), rule.arg(2)
	firstType, sound := 3, name != ""
	switch kind {
	case "zonesub":
		firstType, sound = 2, true
	case "self", "selfsub", "selfwild":
		sound = name == "." || sound && plainName(name) == plainName(rule.arg(0))
	case "ms-self", "ms-selfsub", "krb5-self", "krb5-selfsub", "tcp-self", "6to4-self":
		sound = name == "."
	case "wildcard":
		sound = name == "*" || strings.HasPrefix(name, "*.")
	case "name", "subdomain", "external", "ms-subdomain", "krb5-subdomain", "ms-subdomain-self-rhs",
		"krb5-subdomain-self-rhs":
		sound = sound && (!isRecordType(name) || strings.Contains(name, "(")) // A type shows that it was left out.
	default:
		sound = false
	}
	unknown := func(word string) bool { return !isRecordType(word) }
	if !sound || rule.name != "grant" && rule.name != "deny" || slices.ContainsFunc(rule.args[firstType:], unknown) {
		c.refuse(rule, "has the rule "+mention{in: rule}.String()+" in an update-policy")
	}
}

var countedType = regexp.MustCompile(`^(?:TYPE\d{1,5}|([A-Z\d-]+))(?:\((\d+)\))?$`)

func isRecordType(word string) bool {
	part := countedType.FindStringSubmatch(strings.ToUpper(word))
	if part == nil {
		return false
	}
	_, err := strconv.ParseUint(cmp.Or(part[2], "0"), 10, 16)
	return err == nil && (part[1] == "" || dns.StringToType[part[1]] != 0)
}
