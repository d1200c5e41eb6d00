package outbox

// The leader cuts a request short at a "not now", and the rest may hold many more. Writes that only share that request's signature
// must not wait a round trip for each. So the rest goes again in several requests.

// mostParts bounds the signatures that one "not now" costs. Four rounds then set each call of the largest request apart.
const mostParts = 8

// apart deals writes out to parts that have no call and no subject in common, and so need no order among them.
func apart(writes []*Write) (parts [mostParts][]*Write) {
	joined := make([]int, len(writes)) // each write's index leads to that of the first in its group
	first := func(i int) int {
		for ; joined[i] != i; i = joined[i] {
			joined[i] = joined[joined[i]]
		}
		return i
	}
	seen := map[any]int{}
	join := func(i int, callOrSubject any) {
		if other, ok := seen[callOrSubject]; ok {
			a, b := first(i), first(other)
			joined[max(a, b)] = min(a, b)
		}
		seen[callOrSubject] = i
	}
	for i, w := range writes {
		joined[i] = i
		join(i, w.Call)
		for _, at := range w.touches {
			join(i, at.subject)
		}
	}
	partOf, groups := make([]int, len(writes)), 0
	for i, w := range writes {
		if first(i) == i {
			partOf[i], groups = groups%mostParts, groups+1
		}
		part := &parts[partOf[first(i)]]
		*part = append(*part, w)
	}
	return parts
}
