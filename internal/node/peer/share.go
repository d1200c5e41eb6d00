package peer

import "tidewater.example/tidewater/internal/transport/pace"

// Each long link finds its own rate limit, but links share paths. At each tick the mesh corrects for that.
// See journal/decisions/between-regions.md.

// A link is quiet beside one that sends muchBusier times as much.
const muchBusier = 4

// sharesPath guesses that from the links' lengths.
func (l *link) sharesPath(other *link) bool {
	trip := l.distance.roundTrip()
	return (other.distance.roundTrip() - trip).Abs() < trip/4
}

// shareLimits needs the mesh's lock.
func (m *Mesh) shareLimits() {
	var long []*link
	for _, r := range m.remotes {
		for _, l := range r.links {
			sent := l.braid.SentBytes()
			if l.load, l.sentBytes = l.load/2+sent-l.sentBytes, sent; l.braided() {
				long = append(long, l)
			}
		}
	}
	// A quiet link may have to take a busy one's place, and its own traffic is too little to show the path's width. It would
	// keep its first guess on a narrow path, and be cut to next to nothing by others' overflow on a wide one.
	for _, l := range long {
		busiest := l
		for _, other := range long {
			if other.load > busiest.load && !other.yields && l.sharesPath(other) {
				busiest = other
			}
		}
		unwarned := l.braid.Limit() >= pace.StartRate && muchBusier*busiest.braid.Limit() < pace.StartRate && busiest.braid.Crowded()
		if busiest.load > muchBusier*l.load && !l.full() || unwarned {
			l.braid.Adopt(busiest.braid)
		}
	}
}
