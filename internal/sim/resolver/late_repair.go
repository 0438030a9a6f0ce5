package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// An owner's repair_after runs only while the resolver fails for want of a key. Caches that may give it no sound set
// may hide that want. So a repair is sure only once the whole time has run without such a doubt.
type lateRepair struct {
	// sureAt is when that is, or zero while the doubt lasts.
	sureAt when
	// keys holds those that it has only by the repair.
	keys keyset.Keys
	// doubt is NoCause unless the want may have been hidden.
	doubt verdict.Cause
}

func (r *Resolver) followLateRepair(now int64) {
	l, f := &r.upkeep.late, &r.forwarding
	switch {
	case l.keys == 0 && r.upkeep.repairAt == keyset.Never:
		*l = lateRepair{}
	case f.mayMiss, f.doubt == UnknownCache, f.mayGetNoSoundSet():
		l.sureAt, l.doubt = 0, r.doubtCause()
	case l.doubt == verdict.NoCause:
	case !r.life.on, f.unserved(), r.behaviour.RepairAfter == 0, l.keys != 0 && !r.restsOnLateRepair():
		l.sureAt = 0
	case l.sureAt == 0:
		l.sureAt = whenAt(now + r.behaviour.RepairAfter)
	case r.reached(now, l.sureAt.second()):
		*l = lateRepair{}
	}
}

func (r *Resolver) restsOnLateRepair() bool {
	return r.upkeep.late.keys != 0 && r.upkeep.signers&r.store.Trusted&^r.upkeep.late.keys == 0
}
