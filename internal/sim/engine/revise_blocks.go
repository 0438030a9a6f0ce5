package engine

import (
	"context"
	"slices"
	"sort"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/verdictblock"
	"halvard.example/rollcall/verdict"
)

// A patch is a Revision under way. Where a row joins or leaves, all after it move to other places in their shards.
// Their records are copied there.
type patch struct {
	*Revision
	was, is    *replay
	precedents []Precedent
	keep       func(key Key, shard int, block []byte)

	mu sync.Mutex
	// relabelled marks the later shards in which somebody may have another group, owner or number of users.
	relabelled []bool
	vacancies  [][]judge.Vacancy
}

func (p *patch) relabel(rows *population.Shard) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range rows.Len() {
		p.relabelled[p.later.roster.ShardOf(rows.Index(i))] = true
	}
}

// blocks makes all of the later job's, and returns their hashes by shard. On the way it fills the vacancies.
func (p *patch) blocks(ctx context.Context) (map[int][][32]byte, error) {
	hashes := make(map[int][][32]byte, p.later.Shards())
	for shard := range p.later.Shards() {
		hashes[shard] = make([][32]byte, len(p.precedents))
	}
	cutters := sync.Pool{New: func() any { return &cutter{patch: p, shardRecords: shardRecords{job: p.later}} }}
	return hashes, parallel.Each(ctx, len(hashes), func(shard int) error {
		c := cutters.Get().(*cutter)
		defer cutters.Put(c)
		if err := c.open(shard); err != nil {
			return err
		}
		for phase := range p.precedents {
			block, err := c.cut(phase)
			if err != nil {
				return err
			}
			hashes[shard][phase] = BlockHash(block)
			if p.keep != nil {
				p.keep(p.later.keys[phase], shard, block)
			}
		}
		return nil
	})
}

// A cutter makes the blocks of one later shard after another.
type cutter struct {
	*patch
	shardRecords
	shard, length int
	listing       *population.Shard
	// pieces lists where the records come from. If they all keep their places in one earlier shard, inPlace is set.
	pieces  []piece
	inPlace bool
	// source holds the records of the earlier block that was read last.
	source []verdict.Record
}

// A piece is one replayed row, or else so many records from a position of an earlier shard.
type piece struct {
	row                     *replayed
	shard, position, length int
}

func (c *cutter) open(shard int) error {
	first, end := c.later.roster.Extent(shard)
	c.shard, c.length = shard, end-first
	c.listing = nil
	c.findPieces(first, end)
	c.byPhase = resized(c.byPhase, len(c.precedents))
	if c.inPlace && !c.relabelled[shard] {
		copy(c.identity[:], verdictblock.Heading(c.precedents[0].Blocks[shard]))
		return nil
	}
	if err := c.list(); err != nil {
		return err
	}
	c.who = resized(c.who, c.length)
	for i := range c.who {
		c.who[i] = who{c.listing.Key(i), c.listing.Users(i)}
	}
	c.identify(c.listing)
	return nil
}

func (c *cutter) list() (err error) {
	if c.listing == nil {
		c.listing, err = c.later.roster.Listing(c.shard)
	}
	return err
}

// findPieces relies on the rows outside the delta being in the same order in both jobs.
func (c *cutter) findPieces(first, end int) {
	was, is := c.was.rows, c.is.rows[c.is.before(first):c.is.before(end)]
	unchanged := first - c.is.before(first)
	gone := sort.Search(len(was), func(k int) bool { return was[k].index-k > unchanged })
	earlierFirst, earlierEnd := c.earlier.roster.Extent(c.shard)
	c.pieces, c.inPlace = c.pieces[:0], earlierFirst == first && earlierEnd == end
	for index := first; index < end; index += c.pieces[len(c.pieces)-1].length {
		if len(is) > 0 && is[0].index == index {
			c.inPlace = c.inPlace && c.was.before(index) == c.is.before(index)
			c.pieces, is = append(c.pieces, piece{row: &is[0], length: 1}), is[1:]
			continue
		}
		for gone < len(was) && was[gone].index == unchanged+gone {
			gone++
		}
		from := unchanged + gone
		shard := c.earlier.roster.ShardOf(from)
		shardFirst, until := c.earlier.roster.Extent(shard)
		if gone < len(was) {
			until = min(until, was[gone].index)
		}
		length := min(until-from, end-index)
		if len(is) > 0 {
			length = min(length, is[0].index-index)
		}
		c.pieces = append(c.pieces, piece{nil, shard, from - shardFirst, length})
		c.inPlace, unchanged = c.inPlace && from == index, unchanged+length
	}
}

func (c *cutter) cut(phase int) ([]byte, error) {
	vacancies := c.openVacancies(phase)
	if c.inPlace && !c.relabelled[c.shard] && len(c.pieces) == 1 && c.pieces[0].row == nil && len(vacancies) == 0 {
		return c.precedents[phase].Blocks[c.shard], nil
	}
	records, read := c.byPhase[phase][:0], -1
	for _, p := range c.pieces {
		if p.row != nil {
			records = append(records, p.row.records[phase])
			continue
		}
		if p.shard != read {
			first, end := c.earlier.roster.Extent(p.shard)
			c.source, read = resized(c.source, end-first), p.shard
			err := verdictblock.Read(c.precedents[phase].Blocks[read], c.earlier.root.Keys, c.source)
			if err != nil {
				return nil, err
			}
		}
		records = append(records, c.source[p.position:][:p.length]...)
	}
	c.byPhase[phase] = records
	return c.block(phase), c.offer(phase, vacancies)
}

func (p *patch) openVacancies(phase int) []judge.Vacancy {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.vacancies[phase]), func(v judge.Vacancy) bool { return v.Found == v.Was })
}

// offer holds the shard's records against a phase's vacancies. It looks up groups only if some record is wanted.
func (c *cutter) offer(phase int, open []judge.Vacancy) error {
	records := c.byPhase[phase]
	wanted := func(r verdict.Record) bool {
		return r.Verdict == verdict.Fails &&
			slices.ContainsFunc(open, func(v judge.Vacancy) bool { return v.Wants(&r) })
	}
	if len(open) == 0 || !slices.ContainsFunc(records, wanted) {
		return nil
	}
	if err := c.list(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	all := c.vacancies[phase]
	for i := range records {
		group := c.listing.Group(i)
		for k := sort.Search(len(all), func(k int) bool { return all[k].Group >= group }); k < len(all); k++ {
			if all[k].Group != group {
				break
			}
			if all[k].Wants(&records[i]) {
				all[k].Found = records[i].SecondsFailing
			}
		}
	}
	return nil
}
