package console

import (
	"context"
	"strings"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/service"
)

// keptReads holds on to verdict blocks and an inventory's chunks, which Owners, Resolvers and Compare all read,
// and read again for each filter. Both are asked for by their hashes, so neither can go stale.
type keptReads struct {
	service.Service
	kept *memo.Memo[string, [][]byte]
}

func keepReads(svc service.Service) keptReads {
	const mostAnswers = 1024
	return keptReads{svc, memo.NewShared[string](mostAnswers, func(blobs [][]byte) (bytes int) {
		for _, blob := range blobs {
			bytes += len(blob)
		}
		return bytes
	})}
}

func (k keptReads) Blocks(ctx context.Context, name, step, digest string) ([][]byte, error) {
	return k.kept.Get("blocks "+digest, func() ([][]byte, error) { return k.Service.Blocks(ctx, name, step, digest) })
}

func (k keptReads) Blobs(ctx context.Context, hashes []string) ([][]byte, error) {
	return k.kept.Get(strings.Join(hashes, " "), func() ([][]byte, error) { return k.Service.Blobs(ctx, hashes) })
}
