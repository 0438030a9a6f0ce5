package population

// Generated reports whether a shard holds generated resolvers, and so costs nothing to load.
func (r *Roster) Generated(shard int) bool { return shard < r.GeneratedShards() }
