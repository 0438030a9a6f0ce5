package troupe

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// Drawing one course takes drawing them all, so to do that for each is quadratic.
func TestAResolverIsDrawnOnceForAllItsCourses(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(`
start: 2027-01-01
end: 30d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {A: {algorithm: ED25519}}
initial: {publish: [A], sign: [A]}`)))
	people := must.Have(population.Parse("people.yaml",
		[]byte("groups: [{name: g, count: 2, settings_before: [{at: 1d, changed_by: 9d, tcp: false}]}]")))
	roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), 1))
	own := part{Troupe: &Troupe{Config: Config{Roster: roster}}}
	own.shards = []*population.Shard{must.Have(roster.Shard(0))}
	course := func(index int32, behaviour uint8) *population.Behaviour {
		return own.behaviourOf(&actor{role: role{index: index, behaviour: behaviour}})
	}

	const mark = 4321 // No drawing gives this buffer.
	course(0, 0).EDNS = mark
	if course(0, 1).EDNS == mark || course(0, 0).EDNS != mark {
		t.Error("the courses of one resolver come from several drawings, or are the same")
	}
	if course(1, 0).EDNS == mark {
		t.Error("another resolver has the first one's course")
	}
}

func TestOnlyADearActorIsSavedWithoutRoom(t *testing.T) {
	own, a := part{Troupe: new(Troupe), peers: 1}, actor{plays: 1}
	own.save(&a, 100)
	if a.saved != 0 {
		t.Error("one that is quickly played again has taken room that there is not")
	}
	saved := 0
	for ; saved < 1<<16; saved++ {
		a = actor{plays: 1}
		own.save(&a, 10_000)
		if a.saved == 0 {
			break
		}
	}
	if saved < 1000 || own.spare < -10<<20 {
		t.Errorf("%d dear ones are saved, in %d bytes", saved, -own.spare)
	}
}
