package export

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// shardsPerBatch keeps a batch within a core's cache.
const shardsPerBatch = 2

// A Verdict is one resolver's record for one phase.
type Verdict struct {
	Resolver       string     `json:"resolver" parquet:"resolver"`
	Group          string     `json:"group" parquet:"group,dict"`
	Owner          string     `json:"owner" parquet:"owner,dict"`
	Phase          string     `json:"phase" parquet:"phase,dict"`
	Verdict        string     `json:"verdict" parquet:"verdict,dict"`
	Cause          string     `json:"cause" parquet:"cause,dict"`
	FirstFailure   *time.Time `json:"first_failure" parquet:"first_failure,optional,timestamp(millisecond)"`
	SecondsFailing int64      `json:"seconds_failing" parquet:"seconds_failing"`
	FailingAtEnd   bool       `json:"failing_at_end" parquet:"failing_at_end"`
	AtRisk         bool       `json:"at_risk" parquet:"at_risk"`
	Trusts         []string   `json:"trusts" parquet:"trusts,list"`
	Users          int64      `json:"users" parquet:"users"`
	// Risk is the cause of being at risk. CSV, whose columns are fixed, has neither it nor UsedTCP.
	Risk    string `json:"risk" parquet:"risk,dict"`
	UsedTCP bool   `json:"used_tcp" parquet:"used_tcp"`
}

// Header implements Row.
func (Verdict) Header() []string {
	return []string{"resolver", "group", "owner", "phase", "verdict", "cause", "first_failure",
		"seconds_failing", "failing_at_end", "at_risk", "trusts", "users"}
}

// AppendCells implements Row.
func (v Verdict) AppendCells(cells []string) []string {
	firstFailure := ""
	if v.FirstFailure != nil {
		firstFailure = v.FirstFailure.Format(time.RFC3339)
	}
	return append(cells, v.Resolver, v.Group, v.Owner, v.Phase, v.Verdict, v.Cause, firstFailure,
		strconv.FormatInt(v.SecondsFailing, 10), strconv.FormatBool(v.FailingAtEnd), strconv.FormatBool(v.AtRisk),
		strings.Join(v.Trusts, " "), strconv.FormatInt(v.Users, 10))
}

// A Filter chooses records. A field left empty matches all.
type Filter struct {
	Phase, Group, Owner, Verdict string
	// Cause matches the cause of a verdict or of being at risk.
	Cause  string
	AtRisk bool
}

// A Selection is the records of a run that pass a filter.
type Selection struct {
	run    *records.Run
	filter Filter
	phases []int
	group  int
	index  *memberIndex
}

// Select checks a filter's names, so that a mistyped one is an error and not an empty table.
func Select(run *records.Run, filter Filter) (*Selection, error) {
	s := &Selection{run: run, filter: filter, index: newMemberIndex(run.Job.Shards())}
	var err error
	s.phases, err = run.Select(filter.Phase)
	if err != nil {
		return nil, err
	}
	if filter.Group != "" {
		s.group, err = run.Group(filter.Group)
		if err != nil {
			return nil, err
		}
	}
	s.filter.Verdict, err = spelling("verdict", filter.Verdict, VerdictNames())
	if err != nil {
		return nil, err
	}
	s.filter.Cause, err = SpellCause(filter.Cause)
	return s, err
}

// SpellCause returns the cause that a name in any letter case stands for. An empty one stays empty.
func SpellCause(name string) (string, error) { return spelling("cause", name, CauseNames()) }

func spelling(what, name string, known []string) (string, error) {
	match, ok := input.Match(name, known)
	if !ok && name != "" {
		return "", input.Unknown(what, name, known)
	}
	return match, nil
}

// VerdictNames lists the values of Filter.Verdict.
func VerdictNames() []string {
	return []string{verdict.Validates.String(), verdict.Fails.String(), verdict.Unknown.String()}
}

// CauseNames lists the values of Filter.Cause.
func CauseNames() []string {
	var names []string
	for cause := verdict.NoCause + 1; cause < verdict.Causes; cause++ {
		names = append(names, cause.String())
	}
	return names
}

// Write writes the selected records, phase by phase in the population's order, and closes the table.
func (s *Selection) Write(ctx context.Context, table Writer[Verdict]) error {
	numbers, err := s.phasesWithMatches(ctx)
	if err != nil {
		return err
	}
	// The next phases are on their way while one is written.
	fetched := make(chan *records.Phase, s.run.PhasesAtOnce()-1)
	group, ctx := parallel.WithContext(ctx)
	group.Go(func() error {
		defer close(fetched)
		return s.run.Stream(ctx, numbers, fetched)
	})
	group.Go(func() error {
		for phase := range fetched {
			if err := s.writePhase(ctx, table, phase); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return table.Close()
}

// PlayedUntil returns when the play of overload ended, if that is before the end of a selected phase.
func (s *Selection) PlayedUntil(ctx context.Context) (time.Time, error) {
	return s.run.PlayedUntil(ctx, s.phases)
}

// phasesWithMatches leaves out those whose reports show that no record can pass the filter.
func (s *Selection) phasesWithMatches(ctx context.Context) (numbers []int, err error) {
	f := s.filter
	for _, number := range s.phases {
		if s.run.Sealed(number) && (f.AtRisk || f.Verdict != "" || f.Cause != "") {
			p, err := s.run.Report(ctx, number)
			if err != nil {
				return nil, err
			}
			byVerdict := map[string]int64{"validates": p.Validates, "fails": p.Fails, "unknown": p.Unknown}
			if f.AtRisk && p.AtRisk == 0 || f.Verdict != "" && byVerdict[f.Verdict] == 0 ||
				f.Cause != "" && p.Causes[f.Cause]+p.UnknownCauses[f.Cause]+p.Risks[f.Cause] == 0 {
				continue
			}
		}
		numbers = append(numbers, number)
	}
	return numbers, nil
}

// rowRoom lends out room for a full batch.
var rowRoom = sync.Pool{New: func() any { return new(make([]Verdict, 0, shardsPerBatch*population.ShardSize)) }}

var recordRoom = sync.Pool{New: func() any { return new([]verdict.Record) }}

func (s *Selection) writePhase(ctx context.Context, table Writer[Verdict], phase *records.Phase) error {
	shards := s.run.Job.Shards()
	batches := (shards + shardsPerBatch - 1) / shardsPerBatch
	return parallel.InOrder(ctx, batches, func(batch int) (parallel.Commit, error) {
		rows := rowRoom.Get().(*[]Verdict)
		defer rowRoom.Put(rows)
		var err error
		*rows, err = s.appendRows((*rows)[:0], phase, batch*shardsPerBatch, min((batch+1)*shardsPerBatch, shards))
		if err != nil {
			return nil, err
		}
		return table.Prepare(*rows)
	})
}

// appendRows spells out the selected records of the shards from first up to end.
func (s *Selection) appendRows(rows []Verdict, phase *records.Phase, first, end int) ([]Verdict, error) {
	all := recordRoom.Get().(*[]verdict.Record)
	defer recordRoom.Put(all)
	trusts := map[keyset.Keys][]string{0: {}}
	wanted := func(position int) bool { return s.matches((*all)[position]) }
	for number := first; number < end; number++ {
		if known := s.index.byShard[number]; known != nil && len(known) == 0 {
			continue
		}
		var err error
		*all, err = phase.RecordsOf(*all, number)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(*all, s.matches) {
			continue
		}
		members, err := s.members(number, wanted)
		if err != nil {
			return nil, err
		}
		for _, m := range members {
			if !wanted(m.position) {
				continue
			}
			record := (*all)[m.position]
			if trusts[record.Trusts] == nil {
				trusts[record.Trusts] = s.run.Job.Timeline().Names(record.Trusts)
			}
			rows = append(rows, s.row(m.Resolver, phase.Step, record, trusts[record.Trusts]))
		}
	}
	return rows, nil
}

func (s *Selection) matches(record verdict.Record) bool {
	f := &s.filter
	return (f.Verdict == "" || f.Verdict == record.Verdict.String()) &&
		(f.Cause == "" || f.Cause == record.Cause.String() || f.Cause == record.Risk.String()) &&
		(!f.AtRisk || record.AtRisk())
}

func (s *Selection) row(who records.Resolver, step string, record verdict.Record, trusts []string) Verdict {
	row := Verdict{
		Resolver: who.ID, Group: who.Group, Owner: who.Owner, Users: who.Users,
		Phase: step, Verdict: record.Verdict.String(), Cause: record.Cause.String(),
		SecondsFailing: record.SecondsFailing, FailingAtEnd: record.FailingAtEnd,
		AtRisk: record.AtRisk(), Risk: record.Risk.String(), UsedTCP: record.UsedTCP, Trusts: trusts,
	}
	if record.Verdict == verdict.Fails {
		row.FirstFailure = new(s.run.Job.Plan().Time(record.FirstFailure))
	}
	return row
}
