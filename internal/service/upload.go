package service

import (
	"context"
	"encoding/hex"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

// Upload saves those of a population's inventory chunks that the
// journal lacks, and returns the document that names the population.
func Upload(ctx context.Context, s Service, p *population.Population) (Document, error) {
	chunks, hashes := map[string][]byte{}, []string{}
	for _, sum := range p.Manifest.ChunkHashes() {
		if chunk, isNew := p.Chunks[sum]; isNew {
			hash := hex.EncodeToString(sum[:])
			chunks[hash], hashes = chunk, append(hashes, hash)
		}
	}
	if len(hashes) == 0 {
		return p.Manifest.Encode(), nil
	}
	missing, err := s.MissingBlobs(ctx, hashes)
	if err != nil {
		return nil, err
	}
	// A few small batches in flight keep the network and the disks busy at once,
	// and let other operators' writes in between.
	const batchBytes, inFlight = 2 << 20, 4
	var batches [][][]byte
	for len(missing) > 0 {
		var batch [][]byte
		for size := 0; size < batchBytes && len(missing) > 0; missing = missing[1:] {
			batch, size = append(batch, chunks[missing[0]]), size+len(chunks[missing[0]])
		}
		batches = append(batches, batch)
	}
	err = parallel.Limited(ctx, len(batches), inFlight, func(ctx context.Context, i int) error {
		return s.PutBlobs(ctx, batches[i])
	})
	return p.Manifest.Encode(), err
}
