package remedy

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
)

// An userDemand is a number of users that the chosen owners' gains must add up to.
type userDemand struct {
	// seed and phase say where it was found.
	seed  uint64
	phase int
	users int64
	gains map[string]int64
}

func (d *userDemand) gainOf(owners []string) (users int64) {
	for _, owner := range owners {
		users += d.gains[owner]
	}
	return users
}

// usefulness is the sum of the parts of each demand that an owner meets.
func usefulness(owner string, demands []*userDemand) (sum float64) {
	for _, d := range demands {
		if d.users > 0 {
			sum += float64(min(d.gains[owner], d.users)) / float64(d.users)
		}
	}
	return sum
}

// The exact search looks at this many owners and partial choices at most.
const (
	exactOwners  = 200
	exactChoices = 500_000
)

// cover returns few owners who together meet every demand, or come as near as all of them can.
// If there are few to choose from, they are the fewest.
func cover(demands []*userDemand) []string {
	c := newCovering(demands)
	c.best = c.greedy()
	if len(c.best) < exactOwners {
		c.improve(0, nil, slices.Clone(c.needed))
	}
	names := make([]string, len(c.best))
	for i, o := range c.best {
		names[i] = o.name
	}
	return names
}

// A covering is the state of one call to cover. Its slices of users have an element for each demand.
type covering struct {
	needed []int64
	// offers has the most useful first.
	offers  []*ownerOffer
	best    []*ownerOffer
	choices int
}

// An ownerOffer is what one owner gains.
type ownerOffer struct {
	name  string
	gains []int64
	// worth is its usefulness when that was last worked out. It only falls as others are chosen.
	worth float64
	// most is the highest gains of this offer and all after it.
	most []int64
}

func newCovering(demands []*userDemand) *covering {
	c, byName := &covering{needed: make([]int64, len(demands))}, map[string]*ownerOffer{}
	for i, d := range demands {
		for name, gain := range d.gains {
			if byName[name] == nil {
				byName[name] = &ownerOffer{
					name: name, gains: make([]int64, len(demands)), worth: usefulness(name, demands),
				}
			}
			byName[name].gains[i] = gain
			c.needed[i] += gain
		}
		c.needed[i] = min(c.needed[i], d.users)
	}
	c.offers = slices.SortedFunc(maps.Values(byName), mostUsefulFirst)
	most := make([]int64, len(demands))
	for _, o := range slices.Backward(c.offers[:min(len(c.offers), exactOwners)]) {
		for i := range most {
			most[i] = max(most[i], o.gains[i])
		}
		o.most = slices.Clone(most)
	}
	return c
}

// mostUsefulFirst prefers, of two that would do, the one that leaves the wider margin.
func mostUsefulFirst(a, b *ownerOffer) int {
	return cmp.Or(cmp.Compare(b.worth, a.worth), cmp.Compare(slices.Max(b.gains), slices.Max(a.gains)),
		cmp.Compare(a.name, b.name))
}

// take counts an offer against what is lacking, or with a sign of -1 takes that back.
func (o *ownerOffer) take(lacking []int64, sign int64) {
	for i, gain := range o.gains {
		lacking[i] -= sign * gain
	}
}

func met(lacking []int64) bool {
	return !slices.ContainsFunc(lacking, func(users int64) bool { return users > 0 })
}

// greedy takes the most useful offer again and again, and then gives back those that later ones made needless.
func (c *covering) greedy() (chosen []*ownerOffer) {
	lacking, queue := slices.Clone(c.needed), offerQueue(slices.Clone(c.offers))
	for !met(lacking) {
		top := queue[0]
		top.worth = 0
		for i, users := range lacking {
			if users > 0 {
				top.worth += float64(min(top.gains[i], users)) / float64(c.needed[i])
			}
		}
		heap.Fix(&queue, 0)
		if queue[0] == top && top.worth > 0 {
			chosen = append(chosen, heap.Pop(&queue).(*ownerOffer))
			top.take(lacking, 1)
		} else if queue[0] == top {
			heap.Pop(&queue)
		}
	}
	for i, o := range slices.Backward(chosen) {
		o.take(lacking, -1)
		if met(lacking) {
			chosen[i] = nil
		} else {
			o.take(lacking, 1)
		}
	}
	return slices.DeleteFunc(chosen, func(o *ownerOffer) bool { return o == nil })
}

// improve looks for a choice smaller than the best, by adding offers from the given one on.
func (c *covering) improve(first int, chosen []*ownerOffer, lacking []int64) {
	if met(lacking) {
		c.best = slices.Clone(chosen)
		return
	}
	for next := first; next < min(len(c.offers), exactOwners) && c.choices < exactChoices; next++ {
		o, places := c.offers[next], int64(len(c.best)-1-len(chosen))
		for i, users := range lacking {
			if places <= 0 || users > places*o.most[i] {
				return
			}
		}
		c.choices++
		o.take(lacking, 1)
		c.improve(next+1, append(chosen, o), lacking)
		o.take(lacking, -1)
	}
}

// An offerQueue is a heap with the most useful offer on top.
type offerQueue []*ownerOffer

func (q offerQueue) Len() int           { return len(q) }
func (q offerQueue) Less(i, j int) bool { return mostUsefulFirst(q[i], q[j]) < 0 }
func (q offerQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *offerQueue) Push(o any)        { *q = append(*q, o.(*ownerOffer)) }

func (q *offerQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
