package census

// A pile holds items in layers. A list that grew would leave several times its size behind.
type pile[T any] struct {
	count  int
	layers [][]T
}

func (p *pile[T]) add(item T) {
	const fewest, most = 4, 1 << 10
	if top := len(p.layers) - 1; top < 0 || len(p.layers[top]) == cap(p.layers[top]) {
		p.layers = append(p.layers, make([]T, 0, min(max(p.count, fewest), most)))
	}
	top := &p.layers[len(p.layers)-1]
	*top, p.count = append(*top, item), p.count+1
}

func (p *pile[T]) join(other *pile[T]) {
	p.layers, p.count = append(p.layers, other.layers...), p.count+other.count
}

func (p *pile[T]) all(yield func(*T) bool) {
	for _, layer := range p.layers {
		for i := range layer {
			if !yield(&layer[i]) {
				return
			}
		}
	}
}
