package facts_test

import (
	"strings"
	"testing"
)

func TestALaterProgramErasesNoFailureOfAnUndatedOne(t *testing.T) {
	t.Parallel()
	const registered, later = "id,software,anchors,updates,offline,installs\na,powerdns,", "id,software,observed_at\na,"
	for cells, rows := range map[string][]string{
		"K1,manual,,":                        {signal + "30d,K1 K2", later + "unbound,50d"},
		"K1,,at 55d for 60d,":                {later + "unbound,50d"},
		"K1 K2,,,at 70d anchors K1":          {later + "unbound,170d"},
		"K1,,,at 120d anchors K1 K2":         {later + "unbound,170d"},
		"K1,,,at 30d anchors K1 K2 share 0%": {later + "unbound,170d"},
	} {
		if got := verdicts(t, after(t, registered+cells, rows...)); strings.HasPrefix(got, "validates") {
			t.Errorf("with %s it %s", cells, got)
		}
	}
}

func TestUndatedCachesThatNeedNoNewProgramLeaveTheirClientSound(t *testing.T) {
	t.Parallel()
	each := func(cells string) string { return "\na," + cells + "\nb," + cells + "\nc," + cells }
	const client = "id,software,anchors,upstream,validation,updates,installs\nhome,dnsmasq,K1 K2,a b c,,,"
	later := "id,observed_at,software" + each("90d,unbound")
	for cells, rows := range map[string][]string{
		",package,at 30d anchors K1 K2": {later},
		",,":                            {"id,observed_at,anchors" + each("50d,K1 K2"), later},
		"off,,":                         {later},
	} {
		registered := client + each("powerdns,K1,,"+cells)
		was := phasesOf(t, after(t, registered, rows[:len(rows)-1]...))[2]
		if got := phasesOf(t, after(t, registered, rows...))[2]; got.Unknown != 0 || got.Fails > was.Fails {
			t.Errorf("with %s, %d are unknown and %d fail", cells, got.Unknown, got.Fails)
		}
	}
}

func TestACopyDoesNotShowThatAHelpersKeyIsInTheImage(t *testing.T) {
	t.Parallel()
	for c, want := range map[[2]string]string{
		{"lost,K1,every 1d", "110d"}: "unknown", {"lost,K1,every 1d", "90d"}: "validates",
		{"lost,K1 K2,every 1d", "110d"}: "validates", {"lost,K1,at_start every 1d", "110d"}: "validates",
		{"kept,K1,every 1d", "110d"}: "validates", {"lost,K1,", "110d"}: "validates",
	} {
		pop := after(t, "id,software,updates,restarts,state,anchors,anchor_refresh\na,unbound,manual,185d,"+c[0],
			fixed+c[1]+",K1 K2")
		if got := verdicts(t, pop); !strings.HasSuffix(got, want) {
			t.Errorf("with %s it %s", c, got)
		}
	}
}
