package console

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"html/template"
	"strings"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/story"
)

var (
	//go:embed web/*.html web/style/*.css
	files embed.FS
	//go:embed web/console.js
	script template.JS
)

// styleSheet joins the files of web/style. Later rules win.
var styleSheet = sync.OnceValue(func() template.CSS {
	var sheet []byte
	for _, name := range []string{"theme", "page", "panels", "tables", "charts", "studies", "forms", "media"} {
		part := must.Have(files.ReadFile("web/style/" + name + ".css"))
		sheet = append(sheet, part...)
	}
	return template.CSS(sheet) //nolint:gosec // It is the program's own text.
})

// Templates are parsed at first use, so that other commands do not pay for them.
var (
	liveTemplates   = parse(true, true)
	viewerTemplates = parse(true, false)
	recordTemplates = parse(false, false)
)

// A page is what the frame needs to know about its Body, which the template of that Name draws.
type page struct {
	Name, Title string
	// View is of the run that the page is about, if any. The page is drawn again when that run changes.
	View   *view
	Seeds  []seedLink
	Asides []aside
	// Query is the text in the search box.
	Query string
	// Refresh has the page drawn again every few seconds. Still has it left alone, for the sake of its form.
	Refresh, Still bool
	Body           any
}

// contentPolicy lets a page use its own style sheet and script, and load nothing.
func contentPolicy() string {
	hash := func(text string) string {
		sum := sha256.Sum256([]byte(text))
		return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
	}
	return "default-src 'none'; style-src " + hash(string(styleSheet())) + "; script-src " + hash(string(script)) +
		"; img-src data:; connect-src 'self'; form-action 'self'; base-uri 'none'"
}

// parse prepares the templates. Only live pages link to other pages.
func parse(live, writes bool) func() *template.Template {
	return sync.OnceValue(func() *template.Template {
		return template.Must(template.New("").Funcs(template.FuncMap{
			"live":       func() bool { return live },
			"writes":     func() bool { return writes },
			"policy":     contentPolicy,
			"styleSheet": styleSheet,
			"script":     func() template.JS { return script },

			"whole":         display.Whole,
			"count":         display.Count[int64],
			"plural":        display.Plural[int64],
			"several":       display.Plural[int],
			"percent":       display.Percent,
			"share":         input.FormatShare,
			"duration":      display.Duration,
			"date":          display.Time,
			"moment":        func(t time.Time) string { return t.UTC().Format(time.DateTime) },
			"argument":      display.Argument,
			"join":          strings.Join,
			"splitCode":     splitCode,
			"odd":           func(n int) bool { return n%2 == 1 },
			"abridge":       story.Abridge,
			"first":         display.First[askedOwner],
			"ownersAsked":   ownersAsked,
			"isWritable":    isWritable,
			"sizedLanes":    sizedLanes,
			"decisionBadge": decisionBadge,
			"now":           time.Now,
			"digest":        digest,
			"stateOf":       stateOf,
			"command":       display.Command,
			"add":           func(a, b int) int { return a + b },
		}).ParseFS(files, "web/*.html"))
	})
}

// splitCode cuts a text at its backticks, unless one of them is unpaired.
func splitCode(text string) []string {
	if strings.Count(text, "`")%2 == 1 {
		return []string{text}
	}
	return strings.Split(text, "`")
}

// render draws a page. The templates keep users' text from becoming markup,
// and SafeLines keeps control characters from hiding or reordering it.
func render(templates func() *template.Template, p page) ([]byte, error) {
	var out strings.Builder
	if err := templates().ExecuteTemplate(&out, "frame", p); err != nil {
		return nil, err
	}
	return []byte(display.SafeLines(out.String())), nil
}
