package fuzz

import (
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

func FuzzValues(f *testing.F) {
	for _, text := range []string{
		"45d12h", "-1.5 weeks", "2027-07-12T16:00:00+02:00", "12 Jul 2027 4:00 PM", "0,5%", "1.5e5", "150,000",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		readsBack(t, text, input.ParseDuration, input.FormatDuration)
		readsBack(t, text, input.ParseDate, input.FormatDate)
		readsBack(t, text, input.ParseTime, input.Time.String)
		readsBack(t, text, input.ParseShare, input.FormatShare)
		_, err := input.ParseInt(text)
		refused(t, err)
	})
}

func readsBack[T comparable](t *testing.T, text string, parse func(string) (T, error), format func(T) string) {
	t.Helper()
	value, err := parse(text)
	if refused(t, err) {
		return
	}
	if again, err := parse(format(value)); again != value || err != nil {
		t.Errorf("%q is %v and is written as %q, which is %v with the error %v", text, value, format(value), again, err)
	}
}

// A plan that is accepted is saved, so it must open again as the same plan.
func FuzzPlan(f *testing.F) {
	for _, text := range slices.Concat(files(f, "plan/testdata/*.yaml"), files(f, "examples/*/plan.yaml")) {
		f.Add(text)
	}
	for seed := range uint64(8) {
		f.Add([]byte(populationtest.New(seed).Plan))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		bounded(t)
		p, err := plan.Parse("plan.yaml", text)
		if refused(t, err) {
			return
		}
		saved := must.Have(p.MarshalJSON())
		if again, err := plan.Parse("saved", saved); err != nil || again.Hash() != p.Hash() {
			t.Fatalf("%s does not read back: %v", saved, err)
		}
		_, err = check.Plan(p)
		refused(t, err)
	})
}

const smallPlan = `
start: 2027-01-01
end: 100d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: 13}}
keys: {K1: {algorithm: 13}, K2: {algorithm: 13}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: north}, {name: south}]
steps: [{id: publish, at: 10d, publish: [K2]}]
`

var samplePlan = must.Have(plan.Parse("plan.yaml", []byte(smallPlan)))

const sampleGroups = `profiles: {box: {base: unbound, max_ttl: 1h}}
groups:
  - &cache {name: cache, count: 3, software: box, users: {zipf: {total: 99, exponent: 1.1}}, site: north}
  - {<<: *cache, name: home, upstream: [cache], loss: {uniform: [0%, 5%]}, restarts: [{mean_gap: 9d, share: 50%}]}
  - name: odd
    count: 2
    updates: opaque
    candidates: [{learned: [K1, {key: K2, pending_since: -3d}]}, {updates: package, installs: [{at: 2027-02-01, anchors: [K2]}]}]
    offline: [{every: 7d, offset: 1h, for: {lognormal: {median: 1h, sigma: 1, plus: 5m}}}]
    owner: {mix: [{share: 40%, value: a}, {share: 60%, value: null}]}
`

const sampleRows = `Resolvers,,,,,,,
id,group,owner,users,anchors,upstream,restarts,#note
ns1,core,"Acme, Inc.","4,000",K1 K2,,every 7d offset 2h; 1 Feb 2027,"two
lines"
ns2,,Campus,30,K1,ns1,"[{mean_gap: {uniform: [1d, 9d]}}]",
`

func FuzzGroups(f *testing.F) {
	fuzzPopulation(f, "p.yaml", sampleGroups, "groups: [{name: a, count: 1, restarts: &self [*self]}]")
}

func FuzzCSV(f *testing.F) {
	fuzzPopulation(f, "i.csv", sampleRows, "ID;Loss;Learned\rx;0,5%;K1 K2@-3d\r\ny;;\nTotal;;")
}

func FuzzJSONLines(f *testing.F) {
	fuzzPopulation(f, "i.jsonl",
		`{"id": "a\u00e9", "users": 4, "anchors": ["K1"], "offline": [{"at": "1d", "for": "2h"}]}`+"\n"+
			`{"id": "b", "upstream": "aé", "tcp": {"mix": [{"share": "100%", "value": false}]}, "site": null, "#": {}}`)
}

func fuzzPopulation(f *testing.F, name string, seeds ...string) {
	f.Helper()
	must.Have(population.Parse(name, []byte(seeds[0])))
	for _, text := range seeds {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		bounded(t)
		pop, err := population.Parse(name, []byte(text))
		if refused(t, err) {
			return
		}
		if name == "i.jsonl" && pop.Manifest.Len() != filledLines(text) {
			t.Fatalf("%d resolvers on %d lines", pop.Manifest.Len(), filledLines(text))
		}
		if !refused(t, pop.Check(samplePlan)) {
			drawSome(must.Have(population.DecodeManifest(pop.Manifest.Encode())), pop.Chunks)
		}
	})
}

func filledLines(text string) (n int) {
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if strings.Contains(line, "{") {
			n++
		}
	}
	return n
}

// drawSome does what a worker would with a population that has passed its check.
func drawSome(manifest *population.Manifest, chunks population.Chunks) {
	roster := must.Have(population.Bind(manifest, chunks, samplePlan, must.Have(keyset.Build(samplePlan)), 1))
	shard := must.Have(roster.Shard(roster.Shards() - 1))
	var r population.Resolver
	for i := range min(shard.Len(), 20) {
		shard.Draw(i, &r)
		shard.Owner(i)
	}
}
