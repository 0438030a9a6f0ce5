package analysis

import (
	"bytes"
	"context"
	_ "embed" // for the letter's template
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"text/template"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

//go:embed letter.txt
var letterText string

var letter = template.Must(template.New("letter").Funcs(template.FuncMap{
	"safe": display.Safe, "count": display.Count[int64], "plural": display.Plural[int64], "time": display.Time,
}).Parse(letterText))

// Letters tells each of some owners which of their resolvers are in trouble, and what to do. A
// letter names no other owner.
type Letters struct {
	Run    journal.Run
	Plan   *plan.Plan
	Owners []*Owner
	// PlayedUntil is that of their ranking.
	PlayedUntil time.Time
	// Asks has, by owner, a sentence for each thing to do. They take the place of each cause's usual remedy.
	Asks map[string][]string
}

// ForOwner is the Remedy, unless that is for the root's operator to carry out.
func (c *OwnerCause) ForOwner() string {
	switch verdict.CauseNamed(c.Cause) {
	case verdict.ShortOverlap:
		return "Add the new key by hand."
	case verdict.Overload:
		return "Spread out its restarts, and let it reach more than one site."
	case verdict.Opaque, verdict.Timing, verdict.LoadNotPlayed:
		return "Check its anchors, and send us its files."
	case verdict.SignatureExpired, verdict.StaleZSK, verdict.BadSignatures:
		return "Nothing: this is for us to fix."
	default:
		return c.Remedy
	}
}

// A signingKey is one of the plan's, as an owner can check it.
type signingKey struct {
	Name, Algorithm string
	// New is set unless it signs at the start, and Real if the plan has its Tag and Record.
	New, Real bool
	Tag       uint16
	Record    string
}

// signingKeys returns them in the order in which they first sign.
func signingKeys(p *plan.Plan) (keys []signingKey) {
	seen := map[string]bool{}
	for i, state := range p.States() {
		for _, name := range state.Signers {
			if !seen[name] {
				seen[name], keys = true, append(keys, describeKey(name, p.Keys[name], i > 0))
			}
		}
	}
	return keys
}

func describeKey(name string, key dnskey.Key, isNew bool) signingKey {
	k := signingKey{Name: name, Algorithm: dnskey.AlgorithmName(key.Algorithm), New: isNew, Real: key.Real()}
	if !k.Real {
		return k
	}
	k.Tag, k.Record = key.Tag(), ". IN DNSKEY "+key.RData()
	if key.PublicKey == "" {
		k.Record = ". IN DS " + key.RData()
	}
	return k
}

// Write writes one text file for each owner into the folder dir.
func (l *Letters) Write(ctx context.Context, dir string) error {
	keys, stolen := signingKeys(l.Plan), l.Plan.States()[len(l.Plan.Steps)].Stolen
	return parallel.Each(ctx, len(l.Owners), func(i int) error {
		owner := l.Owners[i]
		var text bytes.Buffer
		columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		err := letter.Execute(columns, map[string]any{
			"Run": l.Run, "Plan": l.Plan, "Keys": keys, "Stolen": stolen, "Asks": l.Asks[owner.Name],
			"Until": l.PlayedUntil, "Owner": owner, "Own": owner.Resolvers - owner.Behind.Resolvers,
		})
		err = errors.Join(err, columns.Flush())
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(dir, fileName(i+1, len(l.Owners), owner.Name)), text.Bytes(), 0o600)
	})
}

var unsafeInFileName = regexp.MustCompile(`[^\p{L}\p{N}]+`)

// fileName starts with the rank, which sorts the letters and keeps apart owners whose names reduce to the same.
func fileName(rank, owners int, owner string) string {
	name := strings.Trim(unsafeInFileName.ReplaceAllString(fmt.Sprintf("%.50s", owner), "-"), "-")
	if name == "" {
		name = "unnamed"
	}
	return fmt.Sprintf("%0*d-%s.txt", len(strconv.Itoa(owners)), rank, name)
}

// An OwnerRow is one line of the ranking as a table: one owner and one cause, or none if it has no trouble.
type OwnerRow struct {
	Rank       int64  `json:"rank" parquet:"rank"`
	Owner      string `json:"owner" parquet:"owner"`
	OwnerUsers int64  `json:"owner_users" parquet:"owner_users"`
	Cause      string `json:"cause" parquet:"cause,dict"`
	Resolvers  int64  `json:"resolvers" parquet:"resolvers"`
	Users      int64  `json:"users" parquet:"users"`
	Remedy     string `json:"remedy" parquet:"remedy,dict"`
	Status     string `json:"status" parquet:"status,dict"`
}

// Rows returns the ranking as a table.
func (o *Owners) Rows() []OwnerRow {
	var rows []OwnerRow
	for i, owner := range o.Owners {
		causes := owner.Causes
		if len(causes) == 0 {
			causes = []*OwnerCause{{}}
		}
		for _, c := range causes {
			rows = append(rows, OwnerRow{
				int64(i + 1), owner.Name, owner.Users, c.Cause, c.Resolvers, c.Users, c.Remedy, owner.Status.String(),
			})
		}
	}
	return rows
}

// Header implements export.Row.
func (OwnerRow) Header() []string {
	return []string{"rank", "owner", "owner_users", "cause", "resolvers", "users", "remedy", "status"}
}

// AppendCells implements export.Row.
func (r OwnerRow) AppendCells(cells []string) []string {
	return append(cells, fmt.Sprint(r.Rank), r.Owner, fmt.Sprint(r.OwnerUsers),
		r.Cause, fmt.Sprint(r.Resolvers), fmt.Sprint(r.Users), r.Remedy, r.Status)
}
