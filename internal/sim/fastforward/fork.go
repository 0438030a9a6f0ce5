package fastforward

import "halvard.example/rollcall/internal/sim/overload"

// Enter lets the resolver go on in a later scene of the same world, and tells another counter from then on.
func (p *Player) Enter(scene *Scene, counter overload.Counter) {
	p.Scene, p.r.Counter = scene, counter
}

// Fork takes a copy of another player's resolver into this one's scene, which has been the same so far.
// The resolver must have no upstreams. What it has found by looking ahead is not looked up again.
func (p *Player) Fork(from *Player) {
	r := &p.r
	*r = from.r
	r.World, r.Shares, r.Counter, r.Account = p.Scene.World, p.Scene.Shares, p.Counter, p.Account
	if account := p.Account; account != nil {
		records, failures := account.Records[:0], account.Failures[:0]
		*account = *from.Account
		account.Records, account.Failures = append(records, account.Records...), append(failures, account.Failures...)
	}
	p.proofs.reset()
	p.enrol()
	p.findNotice(-1)
}
