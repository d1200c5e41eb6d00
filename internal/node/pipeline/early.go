package pipeline

import "sync"

// earlyAppends is how many appends may wait for the disk at once. They come about once a millisecond, and a
// busy disk takes several for a batch of reads.
const earlyAppends = 16

// early prepares appends beside the ones before them, for a node whose rows come from the disk. One after another they
// would wait for it in turn, and fall behind. A prepared append holds its rows, which can be many times its size.
// So only the next earlyAppends are prepared, and the others wait as they came.
type early chan earlyAppend

type earlyAppend struct {
	prepare func()
	taken   chan struct{}
}

// add never waits. The caller must call finish when the append's turn has come. That returns once prepare has run.
func (e early) add(prepare func()) (finish func()) {
	a := earlyAppend{sync.OnceFunc(prepare), make(chan struct{})}
	select {
	case e <- a:
	default:
	}
	return func() {
		a.prepare()
		close(a.taken)
	}
}

// run prepares one append at a time.
func (e early) run(stopped <-chan struct{}) {
	for {
		select {
		case a := <-e:
			a.prepare()
			select {
			case <-a.taken:
			case <-stopped:
				return
			}
		case <-stopped:
			return
		}
	}
}
