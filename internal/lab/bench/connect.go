package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/workload"
)

// connect casts the members, opens their clients, and waits until each has all of its connections.
func (s *session) connect() error {
	if len(s.Profiles) == 0 {
		return errors.New("there are no members' profiles to write with")
	}
	folders, members, err := s.findMembers()
	if err != nil {
		return err
	}
	if s.cast, err = workload.NewCast(members); err != nil {
		return err
	}
	if s.Flood > 0 {
		quietest := s.cast.Names[len(s.cast.Names)-1]
		if s.flooder, err = s.open(folders[quietest], 4, s.Batch); err != nil {
			return err
		}
		if s.cast, err = workload.NewCast(slices.DeleteFunc(members, func(m governance.Member) bool { return m.Name == quietest })); err != nil {
			return fmt.Errorf("besides the member that floods, %w", err)
		}
	}
	batch := s.Batch
	if s.Shared {
		batch = 0 // the SDK's default
	}
	for i, name := range s.cast.Names {
		count := len(s.cast.Names)
		main, err := s.open(folders[name], (s.Connections+count-1-i)/count, batch)
		if err != nil {
			return err
		}
		s.clients = append(s.clients, main)
	}
	s.bulk = make([]*client.Client, len(s.clients))
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout+time.Duration(s.Connections)*50*time.Millisecond)
	defer cancel()
	failures := make(chan error)
	for _, c := range s.opened {
		go func() {
			_, err := c.AwaitLeader(ctx)
			failures <- err
		}()
	}
	for range s.opened {
		if failure := <-failures; failure != nil {
			err = failure
		}
	}
	return err
}

// findMembers asks the ledger which of the profiles are those of present members.
func (s *session) findMembers() (folders map[string]string, members []governance.Member, err error) {
	scout, err := s.open(s.Profiles[0], 1, 0)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := s.patiently()
	defer cancel()
	rows, err := scout.Get(ctx, client.Read{}, governance.RosterKey)
	if err != nil {
		return nil, nil, err
	}
	roster, err := governance.DecodeRoster(rows.Values[0])
	if err != nil {
		return nil, nil, err
	}
	if _, known := roster.Directory().Node(s.Node); s.Node != "" && !known {
		return nil, nil, fmt.Errorf("the directory lists no node %.40q", s.Node)
	}
	folders = map[string]string{}
	for _, folder := range s.Profiles {
		profile, err := client.LoadProfile(folder)
		if err != nil {
			return nil, nil, err
		}
		if member, ok := roster.Member(profile.Name); ok && !member.Left && folders[member.Name] == "" {
			folders[member.Name], members = folder, append(members, member)
		}
	}
	return folders, members, nil
}

// open returns a client that the session will close. All share one record of checked certificates, as
// they share one process.
func (s *session) open(folder string, connections, batch int) (*client.Client, error) {
	options := client.Options{Connections: connections, MaxBatch: batch, Timeout: s.Timeout, Ephemeral: true, Dial: s.dial}
	if len(s.opened) > 0 {
		options.ShareWith = s.opened[0]
	}
	c, err := client.Open(folder, options)
	if err == nil {
		s.opened = append(s.opened, c)
	}
	return c, err
}

// openBulk gives each carrier a client that puts hundreds of writes under a signature.
func (s *session) openBulk() error {
	for i, c := range s.clients {
		if s.bulk[i] != nil || !s.cast.IsCarrier(i) {
			continue
		}
		var err error
		if s.bulk[i], err = s.open(c.Profile().Dir, 1, bulkBatch); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) dial(ctx context.Context, _, address string) (net.Conn, error) {
	dial := s.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	conn, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return countedConn{conn.(*net.TCPConn), &s.wire}, nil
}

// countedConn shows its socket, so that the SDK tunes it as it would any other.
type countedConn struct {
	*net.TCPConn
	bytes *atomic.Uint64
}

func (c countedConn) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	c.bytes.Add(uint64(n))
	return n, err
}

func (c countedConn) Write(b []byte) (int, error) {
	n, err := c.TCPConn.Write(b)
	c.bytes.Add(uint64(n))
	return n, err
}

// Folders returns the members' profiles in a network's folder and, if it has one, a node's data folder.
func Folders(dir string) (profiles []string, dataDir string) {
	members, _ := os.ReadDir(filepath.Join(dir, "members")) // none is for the caller to report
	for _, member := range members {
		if member.IsDir() {
			profiles = append(profiles, filepath.Join(dir, "members", member.Name()))
		}
	}
	if nodes, _ := os.ReadDir(filepath.Join(dir, "nodes")); len(nodes) > 0 {
		dataDir = filepath.Join(dir, "nodes", nodes[0].Name(), "data")
	}
	return profiles, dataDir
}
