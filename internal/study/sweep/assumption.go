package sweep

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/input"
)

// An Assumption is a share, a rate or a delay in a file of groups.
type Assumption struct {
	// Path names it as a Setting would, and Value is what the file says. Group is empty for a mend.
	Path, Group, Value string
	// Scaled returns the value that is some times as large. For a share
	// that is its odds, and for the upper bound of a range, the range's width.
	Scaled func(factor float64) string
}

// notAssumed holds the fields that name or count things, or record what was seen.
var notAssumed = []string{
	"name", "count", "owner", "users", "software", "anchors", "learned", "observed_at", "seen_before",
	"site", "upstream", "sigma", "offset",
}

// Assumptions lists those of a file of groups, whose plan begins at start.
func Assumptions(file []byte, start time.Time) ([]Assumption, error) {
	root, err := load(file)
	if err != nil {
		return nil, err
	}
	f := finder{start: start}
	if mends := field(root, "mends"); mends != nil {
		for i, mend := range mends.Content {
			f.visitMend(mend, "mends."+strconv.Itoa(i+1)+".share")
		}
	}
	if groups := field(root, "groups"); groups != nil {
		for i, group := range groups.Content {
			f.group = label(groups, i)
			f.visit(group, "groups."+pathTo(groups, i), true)
		}
	}
	return f.found, nil
}

// visitMend finds the share of resolvers for which a promise is kept. Even all of them is an assumption.
func (f *finder) visitMend(mend *yaml.Node, path string) {
	if share := field(mend, "share"); share != nil && share.Value != "100%" {
		f.visit(share, path, true)
		return
	}
	f.found = append(f.found, Assumption{Path: path, Value: "100%", Scaled: partOfAll})
}

// partOfAll scales a share of 100%, which has no odds and cannot grow.
func partOfAll(factor float64) string {
	return input.FormatShare(int64(threeDigits(min(factor, 1) * float64(input.Whole))))
}

// Edit returns a file of groups with one setting made. A sign is part of its value.
func Edit(file []byte, s Setting) ([]byte, error) {
	root, err := load(file)
	if err != nil {
		return nil, err
	}
	e := newEditor()
	e.making = s.Name
	if err := e.set(root, s.Name, to(s.Value)); err != nil {
		return nil, err
	}
	return dump(root)
}

// pathTo returns the first of an item's label and its position that would not find another.
func pathTo(list *yaml.Node, i int) string {
	position := strconv.Itoa(i + 1)
	for _, name := range []string{label(list, i), position} {
		if found, rest, _ := item(list, name); found == i && rest == "" {
			return name
		}
	}
	return byPosition + position
}

type finder struct {
	start time.Time
	group string
	found []Assumption
}

// visit finds the assumptions within a value. If it is not measured, only the shares of its mixes count.
func (f *finder) visit(node *yaml.Node, path string, measured bool) {
	switch mix, bounds := field(node, "mix"), field(node, "uniform"); {
	case mix != nil:
		f.visitMix(mix, path, measured)
	case bounds != nil && measured && bounds.Content[0].Value != "":
		f.add(path+".uniform.2", bounds.Content[0].Value, bounds.Content[1].Value)
	case node.Kind == yaml.MappingNode:
		for pair := range slices.Chunk(node.Content, 2) {
			f.visit(pair[1], path+"."+pair[0].Value, measured && !slices.Contains(notAssumed, pair[0].Value))
		}
	case node.Kind == yaml.SequenceNode && len(node.Content) == 1 && label(node, 0) == "1":
		f.visit(node.Content[0], path, measured)
	case node.Kind == yaml.SequenceNode:
		for i, child := range node.Content {
			f.visit(child, path+"."+pathTo(node, i), measured)
		}
	case measured:
		f.add(path, "", node.Value)
	}
}

func (f *finder) visitMix(mix *yaml.Node, path string, measured bool) {
	share := func(choice *yaml.Node) int64 {
		share, _ := input.ParseShare(field(choice, "share").Value) // The population's reader has accepted it.
		return share
	}
	for i, choice := range mix.Content {
		// Of two shares, the smaller says it all.
		if len(mix.Content) != 2 || share(choice) < share(mix.Content[1-i])+int64(i) {
			f.add(path+"."+pathTo(mix, i)+".share", "", field(choice, "share").Value)
		}
		if value := field(choice, "value"); value != nil {
			f.visit(value, path+"."+pathTo(mix, i)+".value", measured)
		}
	}
}

// add keeps a value if it can be scaled. Low is empty unless the value is the upper bound of a range.
func (f *finder) add(path, low, value string) {
	scaled := scaleShare(low, value)
	if scaled == nil {
		scaled = f.scaleTime(path, low, value)
	}
	if scaled == nil && strings.Contains(path, ".clock_drift_ppm") {
		scaled = scaleNumber(low, value)
	}
	if scaled != nil {
		f.found = append(f.found, Assumption{path, f.group, value, scaled})
	}
}

func scaleShare(low, value string) func(float64) string {
	least, _ := input.ParseShare(low) // No bound is zero.
	share, err := input.ParseShare(value)
	if err != nil || !strings.HasSuffix(value, "%") || share == least || share == input.Whole {
		return nil
	}
	return func(factor float64) string {
		odds := factor * float64(share-least) / float64(input.Whole-share)
		rest := float64(input.Whole - least)
		if odds > 1 { // Near the whole, what is left is what needs its digits.
			return input.FormatShare(input.Whole - int64(threeDigits(rest/(1+odds))))
		}
		return input.FormatShare(least + int64(threeDigits(rest*odds/(1+odds))))
	}
}

// scaleTime takes a date for a fact, unless it ends a range.
func (f *finder) scaleTime(path, low, value string) func(float64) string {
	from, _ := input.ParseTime(low) // No bound is the start.
	to, err := input.ParseTime(value)
	width := to.After(f.start) - from.After(f.start)
	if err != nil || width == 0 || to.Absolute && low == "" {
		return nil
	}
	return func(factor float64) string {
		scaled := factor * float64(width)
		unit := float64(1)
		for _, larger := range []float64{float64(input.Minute), float64(input.Hour), float64(input.Day)} {
			if math.Abs(scaled) >= 20*larger {
				unit = larger
			}
		}
		scaled = math.Copysign(min(max(math.Round(math.Abs(scaled)/unit), 1)*unit, float64(input.MaxDuration/2)),
			scaled)
		at := input.Time{Seconds: to.Seconds - width + int64(scaled), Absolute: to.Absolute}
		if !at.Absolute && at.Seconds < 0 && !isSigned(path) { // A sweep would take its sign for a shift.
			at = input.Time{Seconds: f.start.Unix() + at.Seconds, Absolute: true}
		}
		return at.String()
	}
}

func scaleNumber(low, value string) func(float64) string {
	least, _ := strconv.ParseFloat(low, 64) // No bound is zero.
	number, err := strconv.ParseFloat(value, 64)
	if err != nil || number == least {
		return nil
	}
	const mostDrift = 500_000
	return func(factor float64) string {
		shift := float64(factor * (number - least)) // The conversion forbids fusing, so every processor rounds alike.
		return strconv.Itoa(int(min(max(math.Round(least+shift), -mostDrift), mostDrift)))
	}
}

func threeDigits(x float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(x, 'g', 3, 64), 64) // It reads what it wrote.
	return rounded
}
