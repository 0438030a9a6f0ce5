package troupe

// Sum returns one answer that says what several to the same cue do. It shares their lists, whose points encoding adds
// up.
func Sum(answers []*Answer) *Answer {
	sum := &Answer{Findings: answers[0].Findings, Ration: answers[0].Ration}
	for i, a := range answers {
		if i > 0 {
			sum.Add(&a.Findings)
		}
		sum.Unknown, sum.Ration = sum.Unknown+a.Unknown, min(sum.Ration, a.Ration)
		for stripe := range Stripes {
			sum.Loads[stripe] = append(sum.Loads[stripe], a.Loads[stripe]...)
			sum.Beats[stripe] = append(sum.Beats[stripe], a.Beats[stripe]...)
		}
		sum.Bounds = append(sum.Bounds, a.Bounds...)
	}
	return sum
}
