package faults

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// proxiedRegions is how many regions a run with proxies has. Regions are numbered from 1.
const proxiedRegions = 3

// regionOf deals the nodes out in turn, so that no region of the first set has a majority.
func (m *machines) regionOf(name string) int { return 1 + slices.Index(m.names, name)%m.regions }

// clientsIn names the clients' end of the links from a region.
func clientsIn(region int) string { return fmt.Sprint("clients", region) }

// spread puts a round trip between the regions, and returns a placer whose clients reach the nodes
// through links that can fail.
func (m *machines) spread(roundTrip time.Duration) (load.Placer, error) {
	far := proxy.Condition{Delay: roundTrip / 2}
	var entrances [proxiedRegions + 1]map[string]string // by the clients' region, and then by node
	for region := 1; region <= m.regions; region++ {
		entrances[region] = map[string]string{}
		for _, name := range m.names {
			address, err := m.proxies.Link(clientsIn(region), name)
			if err != nil {
				return nil, err
			}
			if entrances[region][name] = address; m.regionOf(name) != region {
				m.links.Impose(clientsIn(region), name, far)
				m.links.Impose(name, clientsIn(region), far)
			}
		}
	}
	for _, from := range m.names {
		for _, to := range m.names {
			if m.regionOf(from) != m.regionOf(to) {
				m.links.Impose(from, to, far)
			}
		}
	}
	deal := m.dealer()
	return func(member string) (uint8, load.Dialer) {
		region := deal(member)
		return uint8(region), func(ctx context.Context, name, address string) (net.Conn, error) {
			if name == "" {
				name = m.nodeAt(address)
			}
			if m.regionOf(name) != region {
				time.Sleep(roundTrip) // TCP's handshake, which the proxy answers at once
			}
			return new(net.Dialer).DialContext(ctx, "tcp", entrances[region][name])
		}
	}, nil
}

// dealer returns the region of a member's next client. It deals out the members in turn, and then each one's clients.
func (m *machines) dealer() func(member string) int {
	var mutex sync.Mutex
	turns := map[string]int{}
	return func(member string) int {
		mutex.Lock()
		defer mutex.Unlock()
		if _, known := turns[member]; !known {
			turns[member] = len(turns)
		}
		turns[member]++
		return 1 + turns[member]%m.regions
	}
}

// nodeAt returns the node that listens at an address, or "".
func (m *machines) nodeAt(address string) string {
	for _, name := range m.Nodes() {
		if m.Address(name) == address {
			return name
		}
	}
	return ""
}

func (l *local) noteRegions() {
	if l.config.Regions == 0 || l.packets != nil {
		return
	}
	byNode := map[string]uint8{}
	for _, name := range l.names {
		byNode[name] = uint8(l.regionOf(name))
	}
	l.Add(func(r *record.Record) { r.RoundTrip, r.Regions = l.config.Regions, byNode })
}

// ahead lets one region's clients get receipts that no node knows to be committed. The leader hears
// that region's voters late or never, and the third region syncs slowly or hears nothing. In turn
// nothing more happens, the leader fails in some way, two regions lose power, or a vote changes the nodes.
func ahead(l *local, round int) {
	if missing := l.config.Voters - len(l.voters); missing > 0 {
		l.pass(l.changeOfNodes(missing, nil))
		return
	}
	home := l.regionOf(l.leader)
	chosen := 1 + (home+l.draw.IntN(l.regions-1))%l.regions
	var neighbours, near, third []string
	for _, name := range l.lineUp(true) {
		switch l.regionOf(name) {
		case home:
			neighbours = append(neighbours, name)
		case chosen:
			near = append(near, name)
		default:
			third = append(third, name)
		}
	}
	leader, hold := neighbours[:1], between(l.draw, 300*time.Millisecond, outlast)
	late := []proxy.Condition{cut, {Delay: 300 * time.Millisecond}}[l.draw.IntN(2)]
	steps := []func(){func() {
		defer l.impose("mute", near, leader, late, clean)()
		time.Sleep(hold)
	}}
	if round%3 == 2 {
		steps = append(steps, func() {
			defer l.impose("deafen", third, leader, clean, cut)()
			time.Sleep(hold)
		})
	} else {
		steps = append(steps, l.aim(slowDiskBy(400*time.Millisecond), hold, third))
	}
	moment := time.Duration(l.draw.Int64N(int64(hold)))
	minority := neighbours[:min(len(neighbours), l.minority())]
	switch round % 7 {
	case 1:
		steps = append(steps, after(moment, l.aim(kindNamed("kill"), outlast, leader)))
	case 2:
		steps = append(steps, after(moment, l.aim(kindNamed("power-loss"), outlast, minority)))
	case 3:
		steps = append(steps, after(moment, l.aim(kindNamed("wipe"), outlast, minority)))
	case 4:
		steps = append(steps, after(moment, l.aim(kindNamed("isolate"), outlast, neighbours)))
	case 5:
		steps = append(steps, after(moment, l.aim(kindNamed("power-loss"), time.Second, slices.Concat(neighbours, near))))
	case 6:
		if l.spares() >= l.regions {
			_, decide := l.canvass(l.someChangeOfNodes())
			steps = append(steps, after(moment/2, decide))
		}
	}
	together(steps...)
}
