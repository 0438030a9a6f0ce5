package console

import (
	"context"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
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

// fetchAhead asks for the blocks of a run's first phases, or of the one named, so that they travel while it is opened.
// It leaves out those that are the same as some other phases.
func (k keptReads) fetchAhead(ctx context.Context, run journal.Run, step string, unless []journal.Phase) {
	room := (&records.Choice{Run: run}).PhasesAtOnce()
	for _, phase := range run.Phases {
		seal := phase.Latest()
		same := func(other journal.Phase) bool { return other.Latest() != nil && other.Latest().Digest == seal.Digest }
		if seal != nil && room > 0 && (step == "" || step == phase.Step) && !slices.ContainsFunc(unless, same) {
			room--
			go func() { _, _ = k.Blocks(ctx, run.Name, phase.Step, seal.Digest) }() // Whoever needs them tries again.
		}
	}
}

func (k keptReads) Blobs(ctx context.Context, hashes []string) ([][]byte, error) {
	return k.kept.Get(strings.Join(hashes, " "), func() ([][]byte, error) { return k.Service.Blobs(ctx, hashes) })
}
