package population

import (
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/life"
)

// OtherKey is how a population names an anchor that matches no key of the plan.
const OtherKey = facts.OtherKey

// What a Shard draws.
//
//nolint:revive // Package life describes each.
type (
	Resolver      = life.Resolver
	Behaviour     = life.Behaviour
	Observation   = life.Observation
	Learned       = life.Learned
	Install       = life.Install
	Mended        = life.Mended
	Met           = life.Met
	Restarts      = life.Restarts
	RestartCursor = life.RestartCursor
	Cycle         = life.Cycle
	Dice          = life.Dice
	AnchorRefresh = life.AnchorRefresh
	Updates       = life.Updates
	Validation    = life.Validation
	State         = life.State
)

// The values of its settings.
const (
	Automatic   = life.Automatic
	Package     = life.Package
	Manual      = life.Manual
	Enforcing   = life.Enforcing
	Permissive  = life.Permissive
	Off         = life.Off
	Kept        = life.Kept
	Lost        = life.Lost
	ReadOnly    = life.ReadOnly
	None        = life.None
	HeaderBytes = life.HeaderBytes
)
