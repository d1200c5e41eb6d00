package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// split is how one voter could fork the ledger: it makes a bare majority with those ahead, and then forgets that among
// those behind. With an odd number of voters, those are a majority with it too. With an even number they need one more.
type split struct {
	culprit       string
	ahead, behind []string
}

// newSplit puts the leader among those ahead, or makes it the culprit.
func (l *local) newSplit(leaderIsCulprit bool) split {
	order, majority := l.lineUp(true), len(l.voters)/2+1
	if !leaderIsCulprit {
		order[0], order[1] = order[1], order[0]
	}
	return split{order[0], order[1:majority], order[majority:]}
}

// joinBehind moves the last of the voters that are ahead to the other side of a split, for a while.
func (l *local) joinBehind(s split, others []string, meanwhile func()) {
	last := len(s.ahead) - 1
	heal := l.impose("isolate", s.ahead[:last], append(slices.Clone(others), s.ahead[last]), cut, cut)
	meanwhile()
	time.Sleep(outlast)
	heal()
}

// image copies a voter's whole machine, with its platform counter, and returns the copy of its folder.
func (l *local) image(name string, round int) (dir string) {
	dir = filepath.Join(l.Dir, "images", fmt.Sprint(round), name)
	platform := filepath.Join(dir, "..", "platform")
	l.aim(faultKind{name: "backup", strike: func(b blow) {
		b.outage(func(name string) error {
			settings, err := nodedir.ReadSettings(b.NodeDir(name))
			return errors.Join(err, b.Stop(name), os.CopyFS(dir, os.DirFS(b.NodeDir(name))), os.CopyFS(platform, os.DirFS(settings.PlatformDir(b.NodeDir(name)))),
				nodedir.EditSettings(dir, func(s *nodedir.Settings) { s.Platform = platform }))
		})
	}}, 0, []string{name})()
	l.awaitConfirmed(name)
	return dir
}

// restored has a bare majority save writes. One of its machines then goes back to an image from before them, counter and
// all, where it reaches only the voters that missed the writes. Later one voter that has the writes joins those.
func restored(l *local, round int) {
	s := l.newSplit(round%2 == 1)
	image, culprit := l.image(s.culprit, round), []string{s.culprit}
	hide, part := l.impose("isolate", s.behind, culprit, cut, cut), l.impose("isolate", s.behind, s.ahead, cut, cut)
	time.Sleep(outlast)

	defer l.begin(record.Fault{Kind: "restore", Nodes: culprit, Down: culprit})()
	leave := l.impose("isolate", s.ahead, culprit, cut, cut)
	l.must(errors.Join(l.Kill(s.culprit), os.RemoveAll(l.DataDir(s.culprit)), os.Rename(filepath.Join(image, "data"), l.DataDir(s.culprit)),
		nodedir.EditSettings(l.NodeDir(s.culprit), func(s *nodedir.Settings) { s.Platform = filepath.Join(image, "..", "platform") })))
	hide()
	l.revive(s.culprit)
	time.Sleep(outlast)
	l.joinBehind(s, append(culprit, s.behind...), func() {
		leave()
		part()
	})
}

// cloned runs an image of a voter on the far side of a split, while the voter itself helps a bare majority to save writes.
// Later one voter of that majority changes sides.
func cloned(l *local, round int) {
	s := l.newSplit(round%2 == 1)
	image, culprit := l.image(s.culprit, round), []string{s.culprit}
	clone := fmt.Sprint("clone-", round) // its name at the proxies
	defer l.begin(record.Fault{Kind: "clone", Nodes: culprit})()
	hide, part := l.impose("isolate", s.behind, culprit, cut, cut), l.impose("isolate", s.behind, s.ahead, cut, cut)
	last := len(s.ahead) - 1
	for _, name := range s.ahead[:last] {
		l.links.Impose(clone, name, cut)
	}
	meet := l.links.Impose(clone, s.ahead[last], cut)
	end, err := l.runClone(clone, image)
	if l.must(err); err != nil {
		end = func() {}
	}
	time.Sleep(2 * outlast)

	leave := l.impose("isolate", s.ahead[last:], culprit, cut, cut)
	l.joinBehind(s, s.behind, func() {
		meet()
		part()
		time.Sleep(outlast) // The voter takes the clone for the original only once its link to that has ended.
	})
	end()
	leave()
	hide()
}

// runClone starts a node from a copy of its folder. Nobody dials it, and it dials through proxies of its own.
func (m *machines) runClone(name, dir string) (end func(), err error) {
	dial := map[string]string{}
	for _, peer := range m.Nodes() {
		if dial[peer], err = m.proxies.Link(name, peer); err != nil {
			return nil, err
		}
	}
	if err := nodedir.EditSettings(dir, func(s *nodedir.Settings) { s.Listen, s.Metrics, s.Dial, s.Seeds = "127.0.0.1:0", "", dial, nil }); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(m.nodeCommand[0], append(slices.Clone(m.nodeCommand[1:]), dir)...)
	command.Stderr = log
	if _, err := command.StdinPipe(); err != nil { // A node ends when its input does, so it cannot outlive the run.
		return nil, err
	}
	return func() { _, _ = command.Process.Kill(), command.Wait() }, command.Start()
}
