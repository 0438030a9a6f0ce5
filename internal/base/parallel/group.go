package parallel

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// A Group is an errgroup.Group in which a panic is an error, and does not end the process.
type Group struct{ *errgroup.Group }

// NewGroup returns a Group without a context.
func NewGroup() Group { return Group{new(errgroup.Group)} }

// WithContext returns a Group, and a context that ends at its first error or when Wait returns.
func WithContext(ctx context.Context) (Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return Group{group}, ctx
}

// Go calls work in a new goroutine.
func (g Group) Go(work func() error) { g.Group.Go(func() error { return Catch(work) }) }
