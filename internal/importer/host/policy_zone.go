package host

import (
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
)

// noRules are the types that a response policy zone has for its own sake.
var noRules = []uint16{
	dns.TypeSOA, dns.TypeNS, dns.TypeDNAME, dns.TypeZONEMD, dns.TypeDNSKEY, dns.TypeDS, dns.TypeRRSIG, dns.TypeNSEC,
	dns.TypeNSEC3, dns.TypeNSEC3PARAM,
}

// checkPolicyZone doubts a response policy zone, unless its file shows that no rule can meet a query for the root's
// keys, whether the program's own or a client's. Without a name, the zone has that of its SOA record.
func (r *resolverDraft) checkPolicyZone(s setting, zone, onHost string) {
	isNamed := zone != ""
	name, copied := r.locate(onHost)
	if onHost == "" || !copied {
		r.doubtf("%s has a policy zone whose file did not come, and whose rules may hide the root's keys", s.file)
		return
	}
	file, err := r.folder.openFile(name, maxPolicyBytes)
	if err != nil {
		r.doubtf("%s cannot be read: %v", name, err)
		return
	}
	defer file.Close()
	zone = dns.CanonicalName(zone)
	parser := dns.NewZoneParser(input.Text(file), zone, name)
	parser.SetDefaultTTL(1)
	before := r.folder.rules
	for record, ok := parser.Next(); ok; record, ok = parser.Next() {
		r.folder.rules++
		switch header := record.Header(); {
		case r.folder.rules > maxPolicyRules:
			r.doubtf("%s is over the limit of %d rules", name, maxPolicyRules)
			return
		case header.Rrtype == dns.TypeSOA && !isNamed:
			zone = dns.CanonicalName(header.Name)
		case !slices.Contains(noRules, header.Rrtype) && mayMeetRoot(strings.ToLower(header.Name), zone):
			r.doubtf("%s has a rule for %s, which may hide the root's keys", name, input.Quote(header.Name))
			return
		}
	}
	if err := parser.Err(); err != nil {
		r.doubtf("a policy zone cannot be read: %v", err)
	} else if r.folder.rules == before {
		r.doubtf("%s has no record, as a failed copy leaves it", name)
	}
}

// mayMeetRoot reports whether a rule's owner is anything but a name below the root or an address in an answer: the
// apex, which stands for the root, a wildcard for all names, a server, a client, or a name outside the zone.
func mayMeetRoot(owner, zone string) bool {
	trigger, within := strings.CutSuffix(owner, "."+strings.TrimPrefix(zone, "."))
	last := trigger[strings.LastIndexByte(trigger, '.')+1:]
	return !within || slices.Contains([]string{"", "*", "rpz-nsip", "rpz-nsdname", "rpz-client-ip"}, last)
}
