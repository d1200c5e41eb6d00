package client_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/protocol"
)

func TestOneNodeCannotFalsifyARead(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		saved, _ := save(t, c, record(1))
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				lies := call.Kind == protocol.KindGet && call.node == "n2"
				if lies {
					call.reply(&protocol.GetReply{Size: c.Position() + 1, Values: [][]byte{[]byte("made up")}})
				}
				return lies
			}
		})
		known.Bug(t, "read-is-one-nodes-word", func() error {
			rows, err := c.Get(t.Context(), client.Read{Node: "n2"}, []byte("key"))
			if err == nil && rows.Position >= saved.Position && string(rows.Values[0]) == "made up" {
				return errors.New("a linearizable read returns a row that n2 made up")
			}
			return nil
		})
	})
}

func TestOneNodeCannotBlockASession(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		save(t, c, record(1))
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				lies := call.Kind == protocol.KindGet && call.node == "n2"
				if lies {
					call.reply(&protocol.GetReply{Size: 1 << 40, Values: [][]byte{nil}})
				}
				return lies
			}
		})
		readSoundNode := func() error {
			_, err := c.Get(t.Context(), client.Read{Node: "n1"}, []byte("key"))
			return err
		}
		if err := readSoundNode(); err != nil {
			t.Fatal(err)
		}
		_, _ = c.Get(t.Context(), client.Read{Node: "n2"}, []byte("key")) // A fix may refuse this answer.
		known.Bug(t, "liar-blocks-session", readSoundNode)
		save(t, c, record(2))
	})
}
