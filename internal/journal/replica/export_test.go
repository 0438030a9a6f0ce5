package replica

import "context"

// KeepCheckpoint puts the next checkpoint off, as a backup does.
func (c *Core) KeepCheckpoint(ctx context.Context) { _, _ = c.moment(ctx) }
