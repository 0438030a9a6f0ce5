package node

import (
	"context"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/wire"
)

// A coordinator that has been moved tells every replica, from whose announcements the other members learn of it.
const movedPath = "/internal/journal/moved"

// A move counts only in its era, since a recovery begins each count anew.
type move struct {
	config.Endpoint
	Era int `json:"era"`
}

// tellMove goes on until ctx ends, since a replica may lose its copy.
func (c coordinatorPart) tellMove(ctx context.Context) {
	for parallel.Sleep(ctx, tellEvery) {
		layout := c.directory.Layout()
		own, listed := layout.Find(c.id.Name)
		if !listed || own.Moves == 0 {
			continue
		}
		told := move{*own, layout.Era}
		for _, replica := range layout.Replicas {
			call, cancel := whileAnswering(ctx, config.Layout{Replicas: layout.Replicas})
			_ = c.replicas.JSON(call, http.MethodPost, replica.Address, movedPath, told, nil) // It is repeated.
			cancel()
		}
	}
}

// hearMove takes a caller's word for its own address only.
func (r *replicaPart) hearMove(_ http.ResponseWriter, request *http.Request) error {
	var told move
	if err := wire.ReadJSON(request, &told); err != nil {
		return err
	}
	if err := r.log.Barrier(request.Context()); err != nil {
		return err
	}
	layout, name := r.directory.Layout().Clone(), wire.Caller(request.Context()).Name
	own, listed := layout.Find(name)
	if !listed {
		return fault.NotFoundf("the cluster has no coordinator named %q", name)
	}
	own.Address, own.Moves = told.Address, told.Moves
	layout.Era = told.Era
	if err := layout.Validate(); err != nil {
		return err
	}
	r.directory.LearnMoves(layout)
	return nil
}
