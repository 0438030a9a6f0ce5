package engine

// SettleInStep makes even a small job settle brief overloads as a large one does.
func (j *Job) SettleInStep() { j.leastShardsInStep = 1 }
