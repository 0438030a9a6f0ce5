# Storing about one row for one more row

**Problem.** A chunk was a shard: 2,000 rows by position, each with its absolute number and its group's place among all
groups. One added row changed every chunk after it. With 2 million rows, it took a backup from 25.7 to 51.3 MB.

| Option | Verdict |
|---|---|
| Keep the added rows as a layer over the old chunks | The least to store. But equal populations would have different hashes, and a whole new file with one more row would still be stored again. Not built. |
| Cut chunks by id, and make each a shard | Nothing to join. But a digest depends on where shards end, so a stored inventory and a fresh reading of it would differ. Not built. |
| **Cut chunks by id, and leave the shards as they are** (aa9d97d) | The same addition takes the backup from 28.16 to 28.18 MB. |

A chunk ends, after at least 500 rows and at most 2,000, before an id whose hash is a multiple of 512. It names its own
groups, and a cache's copy gives its place within its chunk. What is stored for a change is a chunk or two and the
manifest, and smaller chunks would only lengthen that.

The price is a tenth more bytes, since smaller chunks repeat more values, and the joining of about three chunks for each
shard. Loading the shards of 200,000 rows on one busy core:

| Design | Time |
|---|---|
| A chunk is a shard (76e6ec1) | 105 ms |
| Decode the chunks' columns and encode them again (aa9d97d) | 221 ms |
| **Copy the values as bytes** (33196bc) | 174 ms |

A rehearsal loads each shard twice. The three checks before it go chunk by chunk, and join nothing.
