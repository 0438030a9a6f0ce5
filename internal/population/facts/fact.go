// Package facts keeps what is known of a resolver as a set of dated facts, and derives its row from that set.
//
// Each row of an inventory gives some facts: who saw or said what, and when. An update adds its facts to the set,
// and only a retraction takes any out. World.Derive is a pure function of the set, so the order in which dated rows
// arrive, how they are split among files and how often they are sent change nothing.
//
//	read.go      a row's facts
//	set.go       adding them, and in retract.go taking them back
//	rows.go      which row gave a fact, and in senders.go which address of a prefix
//	settings.go  which fact stands for each field, and in stated.go the ways that those leave open
//	earlier.go   the values that stood before
//	history.go   the looks at a resolver's keys, in order
//	observe.go   each way with its looks, and in signal.go with what a signal leaves open
//	traffic.go   what the root's traffic leaves open
//	derive.go    the row, with a candidate for each way
//	former.go    the rows that it had before each date with news, and in news.go those dates
package facts

import (
	"cmp"
	"strings"

	"halvard.example/rollcall/internal/population/value"
)

// A Source is where a fact comes from. Each speaks only for what it can see.
type Source uint8

// The sources, in the order of the words that the field "source" takes.
const (
	// Operator is a row of the operator's own, which may speak of anything.
	Operator Source = iota
	// Files is a copy of a host's files that shows what the host trusts. Files show no firewall.
	Files
	// Configuration is a copy without the stored state. It shows the image, but not what was learned since.
	Configuration
	// Signal is an RFC 8145 key-tag signal: the keys that an address trusted on one day, in memory.
	// The other fields of such a row are what the operator gave the importer.
	Signal
	sources
)

// String returns the source as an inventory writes it.
func (s Source) String() string {
	name, _ := value.DecodeCell(value.Source, number(int64(s))) // Every number has a word.
	return name.Text
}

// A fact is about one of the fields of package value, or about one of these. Stored facts hold these numbers.
const (
	// fieldGroup has the group's name as its value. With no name, the fact only says that the resolver exists.
	fieldGroup = 128 + iota
	// fieldOwnTCP is whether the program has TCP switched on. value.TCP is whether the path lets TCP through.
	fieldOwnTCP
	// fieldImage is the anchors of the image, by a source that cannot see the state.
	fieldImage
	// fieldKeys is a look at what the resolver trusts.
	fieldKeys
	// fieldTraffic says that the resolver was seen in the root's traffic.
	fieldTraffic
	// fieldTCPDoubt says that the path may block TCP. Its value is the one that value.TCP would then have.
	fieldTCPDoubt
	// fieldStated keeps a row's value.Stated for the gate. It changes no derived row.
	fieldStated
)

// The turns of facts that stand for the beginning. Any later fact outranks them.
const (
	// turnRegistered is that of the row in the registered inventory. Such facts are never stored as facts.
	turnRegistered = -2
	// turnJoined is that of the undated row with which a resolver joined.
	turnJoined = -1
)

// A Fact is one value that a source gave for one field of a resolver, with all the dates for which it did.
type Fact struct {
	Field  uint8
	Source Source
	// Retracted is set for dates that were taken back.
	Retracted bool
	// Value is empty if the source had to assume the field. For a look it is the anchors.
	Value string
	// With is the candidates that come with "updates", or the learned keys of a look.
	With string
	// Dates is when it was so. A fact without a date of its own has the latest that the resolver had before it.
	Dates Dates
	// Turn is zero for a dated fact, and counts up through a resolver's undated ones.
	Turn int32
	// Saved is when an undated fact was entered, in seconds since 1970.
	Saved int64
	// Row says which row of those dates gave it.
	Row RowNumber
	// Sender is the address whose signal gave it to a prefix.
	Sender string

	// written is the observed_at of a registered look, as it was written.
	written string
}

// IsSound reports whether a stored fact is of a kind that a row can give. Its values are checked when they are bound.
func (f *Fact) IsSound() bool {
	isSetting := f.Field < value.FieldCount && value.Provenance&(1<<f.Field) == 0 && f.Field != value.Candidates
	return (isSetting || f.Field >= fieldGroup && f.Field <= fieldStated) && f.Source < sources &&
		f.Turn >= turnJoined
}

// compare orders facts by all but their Dates.
func compare(a, b *Fact) int {
	switch {
	case a.Sender != b.Sender:
		return strings.Compare(a.Sender, b.Sender)
	case a.Field != b.Field:
		return cmp.Compare(a.Field, b.Field)
	case a.Turn != b.Turn:
		return cmp.Compare(a.Turn, b.Turn)
	case a.Source != b.Source:
		return cmp.Compare(a.Source, b.Source)
	case a.Value != b.Value:
		return strings.Compare(a.Value, b.Value)
	case a.With != b.With:
		return strings.Compare(a.With, b.With)
	case a.Row != b.Row:
		return cmp.Compare(a.Row, b.Row)
	}
	return compareFlags(a.Retracted, b.Retracted)
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// isUndated reports whether the fact lies somewhere between its Dates and its saving.
func (f *Fact) isUndated() bool { return f.Turn > 0 }

// until returns the latest moment of which the fact may speak.
func (f *Fact) until() int64 {
	if f.isUndated() {
		return max(f.Dates.Last(), f.Saved)
	}
	return f.Dates.Last()
}

// turn is Turn, except that a dated fact of the registered row is like any other of its date.
func (f *Fact) turn() int32 {
	if f.isDated() {
		return 0
	}
	return f.Turn
}

// byRank orders facts from the earliest to the one that stands. nil comes first.
func byRank(a, b *Fact) int {
	if a == nil || b == nil {
		return compareFlags(a != nil, b != nil)
	}
	return cmp.Or(cmp.Compare(a.until(), b.until()), cmp.Compare(a.turn(), b.turn()))
}

func later(a, b *Fact) *Fact {
	if byRank(a, b) < 0 {
		return b
	}
	return a
}

// isLabel reports whether a field only weighs or names a resolver, so that no candidate can have its own.
func isLabel(field uint8) bool {
	return field == value.Owner || field == value.Users || field == fieldGroup
}

func (f *Fact) isLook() bool { return f.Field == fieldImage || f.Field == fieldKeys }

func (f *Fact) isSignal() bool { return f.Field == fieldKeys && f.Source == Signal }

// isBareDate reports whether a look is only the date of a registered row.
func (f *Fact) isBareDate() bool { return f.Turn == turnRegistered && f.Value+f.With == "" }

// isPlainLook reports whether the fact is dated, and shows what was trusted.
func (f *Fact) isPlainLook() bool {
	return f.Field == fieldKeys && f.Source != Configuration && !f.isUndated()
}

// isTimeless reports whether the fact only says that nobody gave the users or the software.
// Its dates only tell which rows said so.
func (f *Fact) isTimeless() bool {
	return f.Value == "" && (f.Field == value.Users || f.Field == value.Software)
}

// isRemark reports whether the fact says nothing of the resolver itself.
func (f *Fact) isRemark() bool { return f.isTimeless() || f.Field == fieldStated }

func number(n int64) string { return value.Number(value.OpNumber, n) }

// word returns how one of a field's words is stored.
func word(field int, text string) string {
	e := value.NewEncoder()
	if err := e.Value(&value.Node{Shape: value.Scalar, Text: text}, value.Fields[field].Kind); err != nil {
		panic(err) // The words are this package's own.
	}
	return string(e.Out)
}

// The stored values that the rules know.
var (
	automatic, opaque = word(value.Updates, "automatic"), word(value.Updates, "opaque")
	manual, byPackage = word(value.Updates, "manual"), word(value.Updates, "package")
	lost, readOnly    = word(value.State, "lost"), word(value.State, "read-only")
	tcpOn, tcpOff     = word(value.TCP, "true"), word(value.TCP, value.TCPDisabled)
)

func isFixed(updates string) bool { return updates == manual || updates == byPackage }
