package peer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
)

// A copy of a node has its keys, and so passes for it. Were both heard, the node could vote and sign twice.
// So each mesh names itself with a random instance, and a node links to one instance of a peer at a time.
// When a second calls, the one that answers at the peer's address is the peer. That is the caller after a
// restart. If it is not, and the caller greets again, the two run side by side, and the caller is told so.

const (
	// addressCheckTimeout outlasts a dial between regions. A link to a process that is gone ends sooner.
	addressCheckTimeout = 2 * time.Second
	// twinMemory is for how long a copy is reported after its last call.
	twinMemory = 10 * time.Minute
)

// ErrCopy means that another process runs as this node, at the node's address.
var ErrCopy = errors.New("this process is a copy")

// twin is the latest instance of a node that was turned away.
type twin struct {
	instance string
	provedAt time.Time // when one that had been turned away last greeted again
}

// isTheNode tells whether a caller may have a link.
func (m *Mesh) isTheNode(ctx context.Context, caller greeting) bool {
	name, rivalled := caller.Report.Node, false
	m.withRemote(name, func(r *remote) {
		rivalled = slices.ContainsFunc(r.links, func(l *link) bool { return l.instance != caller.Instance })
	})
	if !rivalled {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	conn, listed, err := m.greetBulk(ctx, name)
	if err != nil {
		return false // it will call again, and by then the other's link may have ended
	}
	_ = conn.NetConn().Close()
	if listed.Instance != caller.Instance {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.twins[name] = twin{caller.Instance, m.twins[name].provedAt}
	}
	return listed.Instance == caller.Instance
}

func (m *Mesh) turnedAway(g greeting) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	t, ok := m.twins[g.Report.Node]
	return ok && t.instance == g.Instance
}

// copies returns the instances that have been turned away. One that reads its own here was running both
// before and after another process answered at its address.
func (m *Mesh) copies() (instances []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range m.twins {
		instances = append(instances, t.instance)
	}
	return instances
}

// checkCopies takes an admitted node's greeting, and fails if either side is a copy.
func (m *Mesh) checkCopies(theirs greeting) error {
	name := theirs.Report.Node
	if slices.Contains(theirs.Copies, m.instance) {
		return m.takenForCopy(name)
	}
	if !m.turnedAway(theirs) {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.twins[name] = twin{theirs.Instance, time.Now()}
	return errors.New("a copy of it has called, and is turned away")
}

// takenForCopy returns why there is no link to a node that has turned this process away. The process is to stop only
// once the nodes of two members have done so. On one's word, a dishonest operator could stop every node.
func (m *Mesh) takenForCopy(name string) error {
	witness, _ := m.Register.Directory().Node(name)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.witness.Name == "" && witness.Role != governance.Retired {
		m.witness = witness
	}
	if witness.Role == governance.Retired || witness.Owner == m.witness.Owner {
		return errors.New("it takes this process for a copy, and no other member's node has said so")
	}
	err := fmt.Errorf("%w: %s and %s find node %s running at its address already. Run only one of the two. "+
		"To move the node, stop the other first", ErrCopy, m.witness.Name, name, m.Report.Node)
	select {
	case m.copied <- err:
	default:
	}
	return err
}

// AwaitCopied returns ErrCopy once its peers have shown this process to be a copy, or nil when ctx ends.
func (m *Mesh) AwaitCopied(ctx context.Context) error {
	select {
	case err := <-m.copied:
		return err
	case <-ctx.Done():
		return nil
	}
}

// Twins returns the nodes of which a copy has lately run beside the original, in order of name.
func (m *Mesh) Twins() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.twins)), func(name string) bool {
		return time.Since(m.twins[name].provedAt) > twinMemory
	})
}
