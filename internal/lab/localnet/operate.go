package localnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

const (
	askInterval = 20 * time.Millisecond
	// stragglerWait is how long Up waits for a node that it did not start, once writes commit.
	stragglerWait = 3 * time.Second
)

// Connect returns a client of the named member or auditor that leaves its profile as it is.
func (n *Network) Connect(name string) (*client.Client, error) {
	p, err := client.LoadProfile(n.Profile(name))
	if err != nil {
		return nil, err
	}
	p.Seeds = n.addresses()
	return client.New(p, n.Genesis, client.Options{Ephemeral: true})
}

// observe calls look, as the first member whose key the nodes accept, until it returns nil.
func (n *Network) observe(ctx context.Context, look func(*client.Client) error) error {
	err := errors.New("the network has no member's profile")
	for _, member := range n.Members() {
		if err = n.observeAs(ctx, member, look); client.ResultOf(err) != client.Refused {
			break
		}
	}
	return err
}

// fatal is an error of look that waiting cannot cure.
type fatal struct{ error }

func (n *Network) observeAs(ctx context.Context, member string, look func(*client.Client) error) error {
	c, err := n.Connect(member)
	if err != nil {
		return err
	}
	defer c.Close()
	for {
		err := look(c)
		if _, stop := errors.AsType[fatal](err); stop || err == nil || client.ResultOf(err) == client.Refused {
			return err
		}
		select {
		case <-time.After(askInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

// Up starts every stopped node that has not retired. It returns once writes commit, and each voter that
// it started is confirmed, so that the network can at once survive as many failures as it ever can.
func (n *Network) Up(ctx context.Context) error {
	began, wanted := time.Now(), n.inService()
	var started []string
	return n.observe(ctx, func(c *client.Client) error {
		// Looked at every time, since a node that was running may have been on its way out.
		for _, name := range wanted {
			if slices.Contains(started, name) {
				if err := n.Crashed(name); err != nil {
					return fatal{err}
				}
			} else if !n.Running(name) {
				if err := n.Start(name); err != nil {
					return fatal{err}
				}
				started = append(started, name)
			}
		}
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if status.Leader == "" {
			return errors.New("no node leads")
		}
		for _, node := range status.Nodes {
			awaited := slices.Contains(started, node.Name) || slices.Contains(wanted, node.Name) && time.Since(began) < stragglerWait
			if awaited && node.Role == string(governance.Voter) && !node.Confirmed {
				return fmt.Errorf("node %s is not ready; see %s", node.Name, n.LogPath(node.Name))
			}
		}
		// A linearizable read needs all that a write does: a leader with a certificate of its term, and a majority.
		reading, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		roster, err := c.Roster(reading, client.Read{})
		if err == nil && roster.Sealed {
			err = n.sealFounders(ctx, roster)
		}
		return err
	})
}

// sealFounders takes the last step of a sealed ledger's founding, for each founder that has yet to and still has its first keys.
func (n *Network) sealFounders(ctx context.Context, roster *governance.Roster) error {
	founders := n.Genesis.Charter.Members
	return inParallel(len(founders), func(i int) error {
		m, _ := roster.Member(founders[i].Name)
		if m.Sealing != nil || m.GovernanceKey().Number != governance.FirstGovernanceKey {
			return nil
		}
		c, err := n.Connect(m.Name)
		if err != nil {
			return fatal{err}
		}
		_, _, err = c.Seal(ctx, client.SealingChange{})
		return errors.Join(err, c.Close())
	})
}

// Down stops every node.
func (n *Network) Down() error { return n.Stop(n.Nodes()...) }

// Await returns the network's status once it satisfies done.
func (n *Network) Await(ctx context.Context, done func(*client.Status) bool) (status *client.Status, err error) {
	err = n.observe(ctx, func(c *client.Client) (err error) {
		if status, err = c.Status(ctx); err == nil && !done(status) {
			err = errors.New("the network has not reached the awaited state")
		}
		return err
	})
	return status, err
}

// AwaitConfirmed returns once there is a leader, and the nodes are up and confirmed.
func (n *Network) AwaitConfirmed(ctx context.Context, nodes ...string) error {
	_, err := n.Await(ctx, func(status *client.Status) bool {
		confirmed := 0
		for _, node := range status.Nodes {
			if node.Confirmed && slices.Contains(nodes, node.Name) {
				confirmed++
			}
		}
		return status.Leader != "" && confirmed == len(nodes)
	})
	return err
}

// Leader returns the leader's name, once there is one.
func (n *Network) Leader(ctx context.Context) (string, error) {
	status, err := n.Await(ctx, func(status *client.Status) bool { return status.Leader != "" })
	if err != nil {
		return "", err
	}
	return status.Leader, nil
}
