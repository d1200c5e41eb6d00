package faults

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/regions"
)

const (
	driverHost = "driver"
	nodePort   = 7001
)

// packetLinks are the links of a run in which each node has a host of its own, as do each region's clients.
type packetLinks struct{ *regions.Network }

func (p packetLinks) Impose(from, to string, condition proxy.Condition) (lift func()) {
	return p.Network.Impose(from, to, regions.Condition(condition))
}

// layOut makes the hosts of the driver and the clients, and has each node get one as it is made.
func (m *machines) layOut(config Config, options *localnet.Options) (err error) {
	if config.Office != "" {
		return errors.New("the back offices cannot run in regions with real packets")
	}
	if m.packets, err = regions.New(*config.Map); err != nil {
		return err
	}
	m.links, m.regions = packetLinks{m.packets}, config.Map.Regions()
	if config.ClientsIn < 0 || config.ClientsIn > m.regions {
		return errors.New("the clients' region is not on the map")
	}
	_, err = m.packets.Add(driverHost, regions.Everywhere)
	for region := 1; region <= m.regions && err == nil; region++ {
		_, err = m.packets.Add(clientsIn(region), region)
	}
	m.dial = m.dialFrom(driverHost)
	options.Within = m.packets.On
	options.Address = func(name string) string {
		address, _ := m.packets.Add(name, m.regionOf(name)) // the invalid address of a failure is refused as the node is made
		return netip.AddrPortFrom(address, nodePort).String()
	}
	return err
}

func (m *machines) dialFrom(host string) load.Dialer {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return m.packets.Dial(ctx, host, "tcp", address)
	}
}

// dialBeside dials from a node's own machine, as its operator would.
func (m *machines) dialBeside(name string) load.Dialer {
	if m.packets == nil {
		return m.dial
	}
	return m.dialFrom(name)
}

// placeOnHosts deals the clients out over the regions, or puts them all in one.
func (m *machines) placeOnHosts(only int) load.Placer {
	deal := m.dealer()
	return func(member string) (uint8, load.Dialer) {
		region := cmp.Or(only, deal(member))
		return uint8(region), m.dialFrom(clientsIn(region))
	}
}

// floorOf returns the farthest region that one must hear from to have a majority of the first voters.
func (m *machines) floorOf(region, voters int) int {
	nearest := slices.Clone(m.names[:voters])
	slices.SortStableFunc(nearest, func(a, b string) int {
		return cmp.Compare(m.packets.RoundTrip(region, m.regionOf(a)), m.packets.RoundTrip(region, m.regionOf(b)))
	})
	return m.regionOf(nearest[voters/2])
}

// survey records each region's bare round trip to a majority, and what it sends, until the returned function is called.
func (l *local) survey() (stop func()) {
	if l.packets == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	start, before := time.Now(), l.packets.Carried()
	var steps []func()
	for region := 1; region <= l.regions; region++ {
		steps = append(steps, func() {
			trips, err := l.packets.Echo(ctx, clientsIn(region), clientsIn(l.floorOf(region, l.config.Voters)))
			l.must(err)
			survey := record.Survey{Region: uint8(region), Echoes: trips}
			for way, bytes := range l.packets.Carried() {
				if way[0] == region {
					survey.Mbit = max(survey.Mbit, float64(bytes-before[way])*8e-6/time.Since(start).Seconds())
				}
			}
			l.Add(func(r *record.Record) { r.Surveys = append(r.Surveys, survey) })
		})
	}
	done := make(chan struct{})
	go func() { defer close(done); together(steps...) }()
	return func() { cancel(); <-done }
}
