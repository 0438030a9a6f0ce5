package manual_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

func TestWholeFilesShownAreValid(t *testing.T) {
	eachPage(t, manual, func(t *testing.T, p page) {
		for i := 1; i < len(p.parts); i += 2 {
			language, text, _ := strings.Cut(p.parts[i], "\n")
			has := func(start string) bool { return strings.Contains(p.parts[i], "\n"+start) }
			var err error
			switch {
			case language == "yaml" && has("start:") && has("zone:"):
				_, err = plan.Parse("plan.yaml", []byte(text))
			case language == "yaml" && has("groups:"), language == "csv" && has("id,"):
				_, err = population.Parse("population."+language, []byte(text))
			}
			if err != nil {
				t.Errorf("%v\n%s", err, text)
			}
		}
	})
}
