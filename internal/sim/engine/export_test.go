package engine

// SharesRootWith reports whether each of two jobs gains from what the other has learned.
func (j *Job) SharesRootWith(other *Job) bool { return j.root == other.root }
