package engine

// Forget drops all that the job remembers between rounds, like a worker that has just joined.
func (j *Job) Forget() { j.memos.end(nil, nil) }

// TreatAsLarge makes even a small job take a sample and settle storms in step.
func (j *Job) TreatAsLarge() { j.large, j.mostTrees = 1, 128 }
