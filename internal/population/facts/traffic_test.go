package facts_test

import (
	"strings"
	"testing"
)

func TestASiteIsAssumedForAsLongAsOnlyPartialCapturesGiveIt(t *testing.T) {
	t.Parallel()
	const seen = "id,source,observed_at,anchors,site,assumed\na,traffic,"
	const partial, whole = seen + "60d,K1 K2,north,path", seen + "60d,K1 K2,north,"
	for _, c := range []struct {
		rows    []string
		assumed bool
	}{
		{[]string{partial}, true},
		{[]string{partial, seen + "61d,K1 K2,north,path"}, true},
		{[]string{partial, whole, "-" + whole}, true},
		{[]string{partial, whole}, false},
		{[]string{whole, seen + "61d,K1 K2,north,path"}, false},
		{[]string{partial, seen + "61d,K1 K2,,"}, false},
		{[]string{partial, "id,site\na,north"}, false},
	} {
		for _, rows := range [][]string{c.rows, append([]string{"id\nb"}, c.rows...)} {
			said := strings.Join(after(t, rows[0], rows[1:]...).Manifest.Assumptions(), " ")
			if strings.Contains(said, "a single site") != c.assumed {
				t.Errorf("after %q it says %q", rows, said)
			}
		}
	}
}

func TestACaptureDoubtsNoHostThatAnEarlierUpdateDescribed(t *testing.T) {
	t.Parallel()
	const capture = "id,source,observed_at,updates,assumed\na,traffic,60d,opaque,learned"
	for date, doubted := range map[string]bool{"50d": false, "70d": true} {
		host := "id,software,learned,observed_at\na,unbound,K1 K2," + date
		for _, rows := range [][]string{{host, capture}, {capture, host}} {
			if got := written(t, after(t, "id\nb", rows...)); strings.Contains(got, "tcp: false") != doubted {
				t.Errorf("after %q:\n%s", rows, got)
			}
		}
	}
}
