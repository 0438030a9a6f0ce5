package traffic

import (
	"path/filepath"
	"testing"
)

func TestOnlyDatesAreLeftOutOfAFolder(t *testing.T) {
	for want, folders := range map[string][]string{
		"./": {"", "2027-01-06", "2027/01/06", "20270106T1030"},
		"north/": {
			"north/2027-01-06", "2027-01-06/north", "north/2027/1/6", "north/2027/01/06/23", "2027/01/06/23/north",
			"north/2027-01-06/23", "north/2027-01-06/2330", "north/2027-01/06", "north/2027/01-06", "north/2027/Jan/06",
			"north/2027/2027-01/2027-01-06", "north/202701", "north/2027010623", "north/2027-W01", "north/2027.01.06",
			"north/2027-01-06T23:30:00Z", "north/2027-01-06 23:30:00+01:00", "north/2027_01_06_23_30", "north/2027/01",
		},
		"north-/":   {"north-20270106", "north-2027-01-06T23"},
		"1/":        {"2027-01-06/1", "2027/01/06/1", "1/2027-01-06"},
		"01/":       {"2027-01-06/01", "2027/01/06/01", "01/2027-01-06/23"},
		"_1/":       {"2027-01-06_1"},
		"mar/":      {"2027-01-06/mar"},
		"eu/1/":     {"eu/2027-01-06/1"},
		"as20485/":  {"as20485"},
		"10.1.0.1/": {"2027-01-06/10.1.0.1", "2027/01/06/10.1.0.1", "2027-01/10.1.0.1", "2027/01/10.1.0.1"},
	} {
		for _, folder := range folders {
			if got := folderOf("top", filepath.Join("top", folder, "a.pcap")); got != want {
				t.Errorf("%s is the place %s, want %s", folder, got, want)
			}
		}
	}
}
