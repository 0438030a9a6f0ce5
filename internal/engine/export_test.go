package engine

// TreatAsLarge makes even a small job take a sample and settle storms in step.
func (j *Job) TreatAsLarge() { j.large, j.mostTrees = 1, 256 }
