// Package storm tries a rehearsal's busiest seconds on a real authoritative server.
//
// It starts NSD on 127.0.0.1 with the storm's key set, really signed, and measures
// how many queries a second it answers over each transport. It rehearses the plan
// again with that capacity at the stormy site, and replays the seconds that this
// predicts. Queries go to the server that it started and nowhere else.
package storm

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Limits on one trial.
const (
	MaxSeconds   = 120
	MaxProcesses = 64
)

// Inputs is what a rehearsal is computed from.
type Inputs struct {
	Plan     *plan.Plan
	Manifest *population.Manifest
	Chunks   population.ChunkSource
	Seed     uint64
}

// Options says which storm to replay, and on what.
type Options struct {
	// Phase and Site narrow the search for the busiest seconds, unless they are empty.
	Phase, Site string
	// Seconds is the longest replay, and Processes the number of NSD's that answer queries.
	Seconds, Processes int
	Program            Program
	Keyring            zone.Keyring
}

// Result sets the model beside the real server.
type Result struct {
	Phase         string    `json:"phase"`
	Site          string    `json:"site"`
	From          time.Time `json:"from"`
	ResponseBytes int       `json:"response_bytes"`
	Processes     int       `json:"processes"`
	UDP           Capacity  `json:"udp"`
	TCP           Capacity  `json:"tcp"`
	// AsPlanned and AsMeasured are the phase at the plan's capacity for the site, and at the server's.
	AsPlanned  Prediction `json:"as_planned"`
	AsMeasured Prediction `json:"as_measured"`
	Seconds    []Second   `json:"seconds"`
	// GeneratorLimited is set if the replay sent clearly less than was due, or lost answers while
	// the server had time to spare.
	GeneratorLimited bool `json:"generator_limited"`
}

// Prediction is what the model says of a whole phase.
type Prediction struct {
	// UDPPerSecond and TCPPerSecond are the site's capacity, or nil for no limit.
	UDPPerSecond *int64 `json:"udp_per_second"`
	TCPPerSecond *int64 `json:"tcp_per_second"`
	// Dropped counts the attempts at the site, and Overloaded the resolvers anywhere that fail by overload.
	Dropped    int64 `json:"dropped"`
	Overloaded int64 `json:"overloaded"`
}

// Second is one second of the replay.
type Second struct {
	UDP Traffic `json:"udp"`
	TCP Traffic `json:"tcp"`
	// Truncated counts the UDP answers that sent their client to TCP.
	Truncated int64 `json:"truncated"`
	// ServerBusy is the share of the second in which the server had work to do.
	ServerBusy float64 `json:"server_busy"`
}

// Traffic is one transport's part of a second.
type Traffic struct {
	// Attempts and Predicted are the model's: how many arrive, and how many of them are served.
	Attempts  int64 `json:"attempts"`
	Predicted int64 `json:"predicted"`
	// Sent and Answered are real. Unsent counts those that the generator had no time or socket for.
	Sent     int64 `json:"sent"`
	Answered int64 `json:"answered"`
	Unsent   int64 `json:"unsent"`
}

// Run finds the storm, measures the server, and replays the storm against it.
func Run(ctx context.Context, in Inputs, o Options) (*Result, error) {
	timeline, phases, err := in.rehearse(ctx)
	if err != nil {
		return nil, err
	}
	at, err := busiest(phases, o.Phase, o.Site)
	if err != nil {
		return nil, err
	}
	from, load := window(at.in(phases), o.Seconds)
	second := from.Unix() - timeline.Start.Unix()
	site := &timeline.LayoutAt(second).Sites[at.site]
	now := site.Newest(second)
	s, err := start(ctx, o, timeline, site, now)
	if err != nil {
		return nil, err
	}
	defer s.stop()

	r := &Result{
		Phase: phases[at.phase].Step, Site: at.in(phases).Name, From: from,
		ResponseBytes: s.responseBytes, Processes: o.Processes, AsPlanned: at.predict(phases),
	}
	r.UDP, r.TCP, err = s.measure(load)
	if err != nil {
		return nil, err
	}
	// Retries depend on capacity, and the capacity left for TCP on the retries over UDP. Two rounds come close.
	for range 2 {
		_, phases, err = in.withCapacity(at.site, r.UDP.PerSecond, r.tcpBeside(load)).rehearse(ctx)
		if err != nil {
			return nil, err
		}
		r.AsMeasured = at.predict(phases)
		// The new seconds are the ones to try, if they are of the same storm.
		if began, again := window(at.in(phases), o.Seconds); len(again) > 0 && began.Sub(from).Abs() < time.Hour {
			r.From, load = began, again
		}
	}
	r.Seconds, err = s.replay(load)
	if err != nil {
		return nil, err
	}
	r.judge(*r.AsMeasured.TCPPerSecond)
	return r, nil
}

// tcpBeside returns the TCP capacity that is left at the UDP rate which a storm's queries meet, on average.
// One process serves both transports, and answers every UDP query before it gets round to connections.
func (r *Result) tcpBeside(load []attemptsInSecond) int64 {
	const least = 0.1
	var queries, rates float64
	for _, d := range load {
		queries, rates = queries+float64(d.udp), rates+float64(d.udp)*float64(d.udp)
	}
	left := 1 - rates/max(queries, 1)/float64(r.UDP.PerSecond)
	return twoDigits(float64(r.TCP.PerSecond) * max(left, least))
}

func (in Inputs) rehearse(ctx context.Context) (*keyset.Timeline, []report.Phase, error) {
	job, err := engine.NewJob(in.Plan, in.Manifest, in.Chunks, in.Seed)
	if err != nil {
		return nil, nil, err
	}
	phases, _, err := job.Run(ctx, engine.Options{Threads: runtime.GOMAXPROCS(0)})
	if err != nil {
		return nil, nil, fmt.Errorf("rehearsing: %w", err)
	}
	return job.Timeline(), phases, nil
}

func (in Inputs) withCapacity(site int, udp, tcp int64) Inputs {
	changed := *in.Plan
	changed.Sites = slices.Clone(changed.Sites)
	changed.Sites[site].UDPPerSecond, changed.Sites[site].TCPPerSecond = &udp, &tcp
	in.Plan = &changed
	return in
}

func (p place) predict(phases []report.Phase) Prediction {
	site := p.in(phases)
	return Prediction{
		UDPPerSecond: site.UDP.Capacity, TCPPerSecond: site.TCP.Capacity,
		Dropped: site.UDP.Dropped + site.TCP.Dropped, Overloaded: phases[p.phase].Causes[verdict.Overload.String()],
	}
}

// judge sets the model's count beside each second, and says whether the replay was a fair one.
func (r *Result) judge(tcpPerSecond int64) {
	for i := range r.Seconds {
		s := &r.Seconds[i]
		s.UDP.Predicted, s.TCP.Predicted = min(s.UDP.Attempts, r.UDP.PerSecond), min(s.TCP.Attempts, tcpPerSecond)
		r.GeneratorLimited = r.GeneratorLimited || s.UDP.starved(s.ServerBusy) || s.TCP.starved(s.ServerBusy)
	}
}

// starved reports whether more than one attempt in twenty was lost by no fault of the server's.
func (t Traffic) starved(serverBusy float64) bool {
	const clearlyIdle = 0.75
	lost := t.Unsent
	if serverBusy < clearlyIdle {
		lost += t.Sent - t.Answered
	}
	return lost*20 > t.Attempts
}

// Total sums the seconds of the replay.
func (r *Result) Total() (total Second) {
	for _, s := range r.Seconds {
		total.UDP.add(s.UDP)
		total.TCP.add(s.TCP)
		total.Truncated += s.Truncated
		total.ServerBusy += s.ServerBusy / float64(len(r.Seconds))
	}
	return total
}

func (t *Traffic) add(other Traffic) {
	t.Attempts += other.Attempts
	t.Predicted += other.Predicted
	t.Sent += other.Sent
	t.Answered += other.Answered
	t.Unsent += other.Unsent
}
