package journal

// Limits on what the journal takes. Every replica holds all of it in memory.
const (
	// MaxNameBytes bounds the name of a run.
	MaxNameBytes = 100
	// MaxNoteBytes bounds a note or a reason.
	MaxNoteBytes = 4000
	// MaxBlobBytes bounds a plan, a manifest, an inventory chunk or one phase's report.
	MaxBlobBytes = 16 << 20
	// MaxCutoffsBytes bounds the cut-offs that are kept beside a seal.
	MaxCutoffsBytes = 32 << 10
)
