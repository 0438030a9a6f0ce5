// Package scenarios holds no code, only tests that tell stories from the field.
//
// The transcripts in testdata/anchors feed key sets to the trust-anchor state
// machine at exact instants. The other folders hold tiny rehearsals:
//
//   - suites: scenarios of Unbound's, BIND's and Knot Resolver's own test suites
//   - departures: cases in which real programs depart from RFC 5011
//   - incidents: situations from public bug reports
//   - networks: situations from further reports, of helpers, upstreams, clocks and a root that goes wrong
//   - rules: one rule each, with times worked out by hand
//
// What a story expects comes from its source and never from the model, so there
// is no flag that rewrites it. The expectations are model-labelled readings of
// those sources. README.md lists the stories that cannot be told.
package scenarios
