package client_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

func TestALongLineageComesInPagesAndIsKeptWhole(t *testing.T) {
	const changes = 300
	bubble.Run(t, func(t *testing.T) {
		f, dir := newFakes(t), t.TempDir()
		for range changes {
			next := entry.NodeSet{Number: f.set.Number + 1, Voters: f.set.Voters}
			position := f.append(entry.Transition(next))
			certificate := f.Certify(entry.Checkpoint{Size: f.tree.Size(), Root: f.tree.Root(), Set: f.set.Number, Joint: true}, "n1", "n2")
			f.links, f.set = append(f.links, entry.Link{Position: position, Set: next, Path: f.path(position), Certificate: certificate}), next
		}
		f.replaceNodes(f.directory.Nodes[0].Address, "b:1", "c:1")
		f.dead["n1"] = true // so n4 answers at its address
		f.onCall = func(call *fakeCall) bool {
			if call.Kind != protocol.KindDirectory {
				return false
			}
			whole := protocol.DirectoryReply{Links: f.links, Directory: f.directory.Encode(), Root: f.prove(f.tree.Size() - 1)}
			if asked, err := protocol.ParseDirectoryCall(call.Body); err != nil {
				call.fail(protocol.CodeUnavailable) // as if the whole were too large
			} else {
				page, _ := whole.Page(asked.Held)
				call.reply(protocol.JSON(page))
			}
			return true
		}
		c := f.open(dir, client.Options{})
		save(t, c, record(1))
		must(c.Directory(t.Context()))
		if err := c.Close(); err != nil {
			t.Fatal(err)
		}
		f.change(func() {
			f.dead = map[string]bool{"n1": true, "n2": true, "n3": true, "n4": true, "n5": true, "n6": true}
		})
		if got := len(f.open(dir, client.Options{}).Lineage().Links); got != changes+1 {
			t.Errorf("the profile has kept %d links", got)
		}
	})
}

func TestPagesThatBringNothingAreNotAskedForEver(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindDirectory {
					call.reply(protocol.JSON(protocol.DirectoryReply{More: true}))
				}
				return call.Kind == protocol.KindDirectory
			}
		})
		_, err := c.Directory(t.Context())
		wantError(t, err, client.NotNow, client.RuleBadAnswer, false)
	})
}

func TestANewDirectoryIsFetchedFromOneNode(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, asked := newFakes(t), 0
		f.roundTrip, f.directory = 80*time.Millisecond, &governance.Directory{Nodes: slices.Clone(f.directory.Nodes)}
		f.directory.Nodes[2].Owner = "insurer1"
		f.appendRoot()
		f.onCall = func(call *fakeCall) bool {
			if call.Kind == protocol.KindDirectory {
				asked++
			}
			return false
		}
		c := f.open("", client.Options{})
		time.Sleep(time.Second)
		f.change(func() {
			if asked != 1 || c.KnownDirectory().Hash() != f.directory.Hash() {
				t.Errorf("it has asked %d times", asked)
			}
		})
	})
}
