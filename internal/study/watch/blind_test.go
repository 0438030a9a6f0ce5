package watch

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestABlindWatchIsNotOK(t *testing.T) {
	for faults := range 3 {
		var m Metrics
		m.Show(&Round{Run: "r", OK: true, Unread: faults == 1})
		m.SetFailed(faults == 2)
		page := httptest.NewRecorder()
		m.Handler().ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		if strings.Contains(page.Body.String(), `watch_ok{run="r"} 1`) != (faults == 0) {
			t.Error(faults, page.Body)
		}
	}
}
