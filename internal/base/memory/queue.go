package memory

// Lengthen gives a list at least some length, and the new elements are zero. It is for one that loses its first
// elements as it gains others, and so would move through fresh memory for ever. That stays in a room instead.
func Lengthen[T any](list []T, room *[]T, length int) []T {
	switch {
	case length <= len(list):
		return list
	case length <= cap(list):
	case length+length/4 <= len(*room):
		list = (*room)[:copy(*room, list)]
	default:
		*room = Fresh[T](length + length/2)
		list = (*room)[:copy(*room, list)]
	}
	clear(list[len(list):length])
	return list[:length]
}
