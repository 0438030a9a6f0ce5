package profile

import (
	"reflect"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
)

func TestEveryBuiltinCanBeWrittenAsSettings(t *testing.T) {
	if fields := reflect.TypeFor[Profile]().NumField() - 2; fields != len(Settings()) {
		t.Errorf("a profile has %d fields besides name and haste, but there are %d settings", fields, len(Settings()))
	}
	for _, want := range builtins {
		written := map[string]string{}
		for _, setting := range Settings() {
			written[setting.Name] = setting.Value(want)
		}
		got, err := Derive(want.Name, new(Profile), written)
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Errorf("%s changed:\n%s", want.Name, diff)
		}
	}
}

func TestDeriveLeavesItsBaseAlone(t *testing.T) {
	base := unbound()
	derived, err := Derive("box", base, map[string]string{"max_ttl": "1h"})
	if err != nil {
		t.Fatal(err)
	}
	if derived.MaxTTL != hour || base.MaxTTL != day {
		t.Errorf("max_ttl is %d in the copy and %d in its base", derived.MaxTTL, base.MaxTTL)
	}
}

func TestBadSettingsSayWhatWouldDo(t *testing.T) {
	for _, test := range []struct{ setting, value, hint string }{
		{"max_tll", "1h", "max_ttl"},
		{"tries", "0", "use 1 to 24"},
		{"when_read_only", "exit", "exits"},
		{"algorithms", "RSASHA265", "RSASHA256"},
	} {
		_, err := Derive("box", rfc5011(), map[string]string{test.setting: test.value})
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), test.hint) {
			t.Errorf("%s: %s gives %v, want bad input that mentions %q", test.setting, test.value, err, test.hint)
		}
	}
}
