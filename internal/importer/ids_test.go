package importer_test

import (
	"testing"

	"halvard.example/rollcall/internal/importer"
)

func TestAFileNamedAfterAHostKeepsTheWholeName(t *testing.T) {
	for name, id := range map[string]string{
		"ns1.bank.example": "ns1.bank.example", "192.0.2.1": "192.0.2.1", "192.0.2.1.key": "192.0.2.1", "ns1.CONF": "ns1",
	} {
		if got := importer.HostNamed(saveWithKeys(t, name, ". DS $OLDDS")).ID; got != id {
			t.Errorf("the file %s is the host %s", name, got)
		}
	}
}

func TestTheTableFindsASourceInAnySpelling(t *testing.T) {
	p := rolloverPlan(t)
	options := optionsFor(p)
	options.Table = map[string]map[string]string{"2001:DB8:0:0::53": {"users": "50000"}}
	log := saveWithKeys(t, "log.dat", "2027-01-05 [2001:db8::53]:4021 $OLDTAG\n2027-01-06 2001:db8::53#999 $OLDTAG\n")
	inventory, err := importer.ReadSignals([]string{log}, options)
	if rows := acceptedRows(t, p, inventory, err); len(rows) != 1 || rows["2001:db8::53"]["users"] != "50000" {
		t.Errorf("got %v", rows)
	}
}

func TestALogWithAnUnreadableAddressIsRefused(t *testing.T) {
	for _, source := range []string{"192.0.2.256", "192.000.002.001", "2001:db8::1:40211"} {
		log := saveWithKeys(t, "log.dat", "2027-01-05 "+source+" $OLDTAG\n2027-01-05 192.0.2.9 $OLDTAG\n")
		if _, err := importer.ReadSignals([]string{log}, optionsFor(rolloverPlan(t))); err == nil {
			t.Errorf("%s was taken for a name", source)
		}
	}
}
