package population

import "halvard.example/rollcall/internal/population/store"

// A worker fetches each blob through a coordinator, which takes longer than computing a shard. So it asks ahead.

// Expect says that a shard will soon be asked for, if there is such a one.
func (r *Roster) Expect(shard int) {
	if shard >= r.GeneratedShards() && shard < r.Shards() {
		first, end := r.Extent(shard)
		r.expectChunks(r.chunksWith(first-r.generated, end-r.generated))
	}
}

// ExpectWith says that ShardWith will soon be asked for an index.
func (r *Roster) ExpectWith(index int) {
	if row := index - r.generated; !r.MayBeCache(index) && index < r.total {
		r.expectChunks(r.chunksWith(row, row+1))
	}
}

func (r *Roster) expectChunks(first, end int) {
	r.expect(r.manifest.Inventory, r.manifest.Facts, first, end)
}

// expect tells a remote source of the blobs that some of the chunks are made of.
func (r *Roster) expect(chunks []Chunk, stack store.Stack, first, end int) {
	remote, isRemote := r.chunks.(store.Remote)
	if !isRemote || first >= end {
		return
	}
	for _, c := range chunks[first:end] {
		if c.storedRows() > 0 {
			remote.Expect(c.Hash)
		}
	}
	for sheet := range stack.Within(store.Range{From: rangeOf(chunks, first).From, To: rangeOf(chunks, end-1).To}) {
		remote.Expect(sheet.Hash)
	}
}
