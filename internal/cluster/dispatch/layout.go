package dispatch

// forget is how many ticks an unused layout is remembered.
const forget = 1200

// A layout is who computed which of a job's shards in its latest round. Workers keep what they
// learn about a shard, so moving one costs as much as the job's longest round, however short the next.
type layout struct {
	shares     []share
	longest    int // ticks
	used       int // tick
	background bool
}

type layoutKey struct {
	job    string
	shards Range
	local  bool
}

type share struct {
	shards Range
	holder *member // nil for a root, and for the share of a member that has gone since the last round
	among  int     // threads in the pool when the share was cut
}

func (r *round[R]) layoutKey() layoutKey { return layoutKey{r.Job, r.Shards, r.Local} }

// recall gives each member the shards that it had in the job's last round.
func (p *Pool[R]) recall(r *round[R]) {
	l := p.layouts[r.layoutKey()]
	if l == nil {
		return
	}
	r.catchUp = l.longest
	for _, s := range l.shares {
		if !p.trusted(s.holder) {
			s.holder = nil
		}
		p.assign(r.root, s)
	}
}

func (p *Pool[R]) remember(r *round[R]) {
	if r.Job != "" && !r.Poll {
		p.layouts[r.layoutKey()] = &layout{shares: r.root.shares(nil), longest: max(r.catchUp, r.pace), used: p.now, background: r.Background}
	}
}

// shares appends the shares whose results count, or are awaited.
func (pc *piece[R]) shares(list []share) []share {
	if pc.byHolder || pc.running && len(pc.parts) == 0 {
		return append(list, pc.share)
	}
	for _, part := range pc.parts {
		list = part.shares(list)
	}
	return list
}

// holdings counts each member's shards in a round, done or not.
func (r *round[R]) holdings() map[*member]int {
	held := map[*member]int{}
	for _, s := range r.root.shares(nil) {
		held[s.holder] += s.shards.Len()
	}
	return held
}
