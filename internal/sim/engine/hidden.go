package engine

import (
	"context"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/verdict"
)

// Hidden returns what would fail a resolver without the faults that the limits except. It is safe for concurrent use.
type Hidden func(*population.Resolver) ([]verdict.Failure, error)

// Excepted returns the causes that the plan's limits leave out.
func (j *Job) Excepted() verdict.CauseSet { return j.frames[0].Excepted() }

// Hidden returns that for the phases whose shares are given.
func (j *Job) Hidden(ctx context.Context, shares []Shares) (Hidden, error) {
	scene, err := j.scene(ctx, shares)
	if err == nil {
		scene, err = j.sceneWithout(scene)
	}
	return func(r *population.Resolver) ([]verdict.Failure, error) {
		var account resolver.Account
		player := fastforward.Player{Scene: scene, Account: &account, Interrupted: ctx.Err, Allocate: memory.For(ctx)}
		err := player.Play(r.Key, j.behaviourWithout(j.Excepted(), &r.Behaviours[0]))
		return account.Failures, err
	}, err
}

// Uncover adds that to the accounts of each of a resolver's behaviours, which another scheduler has filled in.
func (j *Job) Uncover(ctx context.Context, shares []Shares, r *population.Resolver, accounts []resolver.Account) error {
	scene, err := j.scene(ctx, shares)
	s := shardRecords{job: j, player: newPlayer(ctx, scene), drawn: *r}
	for k := 0; k < len(accounts) && err == nil; k++ {
		err = s.uncover(&accounts[k], &r.Behaviours[k])
	}
	return err
}
