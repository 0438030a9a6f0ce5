package overload

import "math/bits"

// A rowIndex finds the row of a second. Rows are months apart in peace, and a second apart in a burst.
// So it has an entry for about each hour, and a bit for each second of the hours in which many rows begin.
type rowIndex struct {
	from  []int32
	hours []indexedHour
	words []indexedWord
}

const (
	hourBits = 12
	wordBits = 6
	// fewRows in one hour are gone through one by one.
	fewRows = 6
)

type indexedHour struct {
	// row is the last to begin before it. words is the position of its first word, or -1 if it has few rows.
	row, words int32
}

type indexedWord struct {
	// begins has a bit for each second in which a row begins, and before is the row of the second before.
	begins uint64
	before int
}

// newRowIndex takes the first second of each row, in order from zero.
func newRowIndex(from []int32) rowIndex {
	x, last := rowIndex{from: from}, len(from)-1
	for start, next := int32(0), 0; next <= last; start += 1 << hourBits {
		first := next
		for next <= last && from[next] < start+1<<hourBits {
			next++
		}
		hour := indexedHour{row: int32(max(first-1, 0)), words: -1}
		if next-first > fewRows {
			hour.words = int32(len(x.words))
			x.words = appendWords(x.words, from[first:next], first-1)
		}
		x.hours = append(x.hours, hour)
	}
	return x
}

// appendWords appends those of one hour, given the rows that begin in it and the row before.
func appendWords(words []indexedWord, from []int32, before int) []indexedWord {
	var hour [1 << (hourBits - wordBits)]indexedWord
	for _, second := range from {
		hour[int(second>>wordBits)%len(hour)].begins |= 1 << (second % (1 << wordBits))
	}
	for i := range hour {
		hour[i].before = before
		before += bits.OnesCount64(hour[i].begins)
	}
	return append(words, hour[:]...)
}

// find returns the row of a second that is not negative.
func (x *rowIndex) find(second int64) int {
	last := len(x.from) - 1
	if second >= int64(x.from[last]) {
		return last
	}
	hour := x.hours[second>>hourBits]
	if hour.words >= 0 {
		word := &x.words[int64(hour.words)+second>>wordBits&(1<<(hourBits-wordBits)-1)]
		return word.before + bits.OnesCount64(word.begins<<(63-second&63))
	}
	row := int(hour.row)
	for int64(x.from[row+1]) <= second {
		row++
	}
	return row
}
