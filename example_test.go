package rollcall_test

import (
	"context"
	"fmt"
	"log"

	"halvard.example/rollcall"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
)

// A maker asks whether a longer hold-down in new firmware would survive a rollover
// that switches keys 50 days after it publishes the new one.
func ExampleRehearse() {
	rollover, err := plan.Parse("plan.yaml", []byte(`
name: rollover
start: 2027-01-01
end: 90d
zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: switch, at: 60d, sign: [K2]}
`))
	if err != nil {
		log.Fatal(err)
	}
	boxes, err := population.Parse("boxes.yaml", []byte(`
profiles:
  firmware-1: {base: rfc5011, max_ttl: 1h}
  firmware-2: {base: rfc5011, max_ttl: 1h, add_hold_down: 60d}
groups:
  - {name: new, count: 1, software: firmware-2}
  - {name: old, count: 1, software: firmware-1}
`))
	if err != nil {
		log.Fatal(err)
	}

	result, err := rollcall.Rehearse(context.Background(), rollover, boxes, 1)
	if err != nil {
		log.Fatal(err)
	}
	for _, phase := range result.Phases {
		fmt.Printf("%s: %d fail, %d at risk\n", phase.Step, phase.Fails, phase.AtRisk)
	}
	records, err := result.Records("switch")
	if err != nil {
		log.Fatal(err)
	}
	for _, record := range records {
		fmt.Println(record.Resolver, record.Verdict, "and trusts", record.Anchors)
	}
	// Output:
	// baseline: 0 fail, 0 at risk
	// publish: 0 fail, 1 at risk
	// switch: 1 fail, 0 at risk
	// new-1 fails and trusts [K1]
	// old-1 validates and trusts [K1 K2]
}
