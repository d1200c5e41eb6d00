package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

const (
	demoTimeout = time.Minute
	demoBill    = `{"transportDocumentReference": "TW-2027-0001", "isToOrder": true, "goods": "green coffee, 19,200 kg", "from": "BRSSZ", "to": "NLRTM"}`
	demoBillID  = "shipper1/TW-2027-0001"
)

func (a *app) demoCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "demo", Short: "Play a whole story on a throwaway network, in a few seconds", Args: cobra.NoArgs}
	keep := cmd.Flags().String("keep", "", "leave the network and the receipts in this new `folder`")
	inClear := clearFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		d := &demo{dir: *keep, sealed: !*inClear, say: func(format string, args ...any) { fmt.Printf(format+"\n", args...) }}
		if a.json {
			d.say = progress
		}
		if d.dir == "" {
			if d.dir, err = os.MkdirTemp("", "tidewater-demo-"); err != nil {
				return err
			}
			defer os.RemoveAll(d.dir)
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), demoTimeout)
		defer cancel()
		began := time.Now()
		if err := d.play(ctx); err != nil {
			return err
		}
		return a.printf(map[string]any{"verified": len(d.receipts), "seconds": time.Since(began).Seconds()},
			"\nThat took %.1f s. For a network of your own, run 'tidewater up'.", time.Since(began).Seconds())
	}
	return cmd
}

// demo is the story's state. Every claim that it prints is checked, and a false one ends it.
type demo struct {
	dir      string
	sealed   bool
	say      func(format string, args ...any)
	network  *localnet.Network
	clients  map[string]*client.Client
	receipts []string // paths
}

func (d *demo) play(ctx context.Context) (err error) {
	if d.network, err = localnet.Create(d.dir, localnet.Options{Sealed: d.sealed}); err != nil {
		return err
	}
	d.clients = map[string]*client.Client{}
	defer func() {
		for _, c := range d.clients {
			err = errors.Join(err, c.Close())
		}
		err = errors.Join(err, d.network.Close())
	}()
	for i, scene := range []struct {
		title string
		play  func(context.Context) error
	}{
		{"Twelve members found a ledger, and start seven nodes", d.start},
		{"A carrier issues a bill of lading, and its holder passes it on", d.trade},
		{"The leader crashes", d.crash},
		{"The members vote three nodes out and one in, and the leader dies midway", d.reconfigure},
		{"With every node off, an auditor checks the receipts from genesis.json alone", d.verify},
		{"Somebody tampers with a receipt", d.tamper},
	} {
		d.say("\n%d. %s.", i+1, scene.title)
		if err := scene.play(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) start(ctx context.Context) error {
	if err := d.network.Up(ctx); err != nil {
		return err
	}
	for _, member := range []string{"shipper1", "bank1", "bank2", "bank3"} {
		c, err := d.network.Connect(member)
		if err != nil {
			return err
		}
		d.clients[member] = c
	}
	leader, err := d.network.Leader(ctx)
	d.say("   Each node is a process of its own, with a different owner. %s leads.", leader)
	return err
}

func (d *demo) trade(ctx context.Context) error {
	file, err := document.ParseJSON([]byte(demoBill))
	if err != nil {
		return err
	}
	if err := d.save("shipper1 issues "+demoBillID+" to bank1", func() (*client.Done, error) {
		return d.clients["shipper1"].IssueBill(ctx, client.NewBill{File: file, Number: file.Number, Holder: trade.Party{Member: "bank1"}, Blank: true})
	}); err != nil {
		return err
	}
	if err := d.transfer(ctx, "bank1", "bank2"); err != nil {
		return err
	}
	_, err = d.clients["bank1"].Transfer(ctx, demoBillID, trade.Party{Member: "bank3"})
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Position > 0 {
		d.say("   bank1 tries to sell it a second time, and cannot: %s.", failure.Reason)
		return d.pry(ctx)
	}
	return errors.Join(errors.New("no rule stopped a second sale of the bill"), err)
}

// pry has a rival look for the bill's number in the whole ledger.
func (d *demo) pry(ctx context.Context) error {
	if !d.sealed {
		return nil
	}
	_, number, _ := strings.Cut(demoBillID, "/")
	for next := uint64(0); next <= d.clients["bank1"].Position(); {
		span, err := d.clients["bank3"].Entries(ctx, client.Query{From: next, Wait: time.Second})
		if err != nil {
			return err
		}
		if next = span.Next; slices.ContainsFunc(span.Entries, func(e client.Entry) bool { return bytes.Contains(e.Bytes, []byte(number)) }) {
			return errors.New("a rival can read the bill's number")
		}
	}
	d.say("   bank3 is no party to it yet. It reads every entry, and cannot find the bill's number.")
	return nil
}

func (d *demo) crash(ctx context.Context) error {
	leader, err := d.network.Leader(ctx)
	if err != nil {
		return err
	}
	if err := d.network.Kill(leader); err != nil {
		return err
	}
	d.say("   kill -9 %s", leader)
	if err := d.transfer(ctx, "bank2", "bank3"); err != nil {
		return err
	}
	if err := d.network.Up(ctx); err != nil {
		return err
	}
	d.say("   %s starts again, and catches up.", leader)
	return nil
}

func (d *demo) reconfigure(ctx context.Context) error {
	leader, err := d.network.Leader(ctx)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(d.network.Nodes(), func(name string) bool { return name == leader })
	retiring := append([]string{leader}, others[len(others)-2:]...)
	added, err := d.network.AddNode("n8", "insurer1", "")
	if err != nil {
		return err
	}
	id, decider, err := d.network.Canvass(ctx, governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{added}, Retire: retiring}})
	if err != nil {
		return err
	}
	reader := d.clients["bank1"]
	p, err := reader.Proposal(ctx, client.Read{}, id)
	if err != nil {
		return err
	}
	d.say("   Proposal %s adds n8 and retires %s. With %d of the %d votes it needs, it is %s.", id, strings.Join(retiring, ", "), len(p.Yes), p.Needs.Yes, p.State)
	// n8 starts only after the crash, so the change is sure to be unfinished then.
	if err := errors.Join(d.network.Vote(ctx, decider, id), d.network.Kill(leader), d.network.Start("n8")); err != nil {
		return err
	}
	d.say("   %s casts the deciding vote.\n   kill -9 %s", decider, leader)
	if err := d.transfer(ctx, "bank3", "bank1"); err != nil {
		return err
	}
	if err := d.network.AwaitApplied(ctx, id); err != nil {
		return err
	}
	roster, err := reader.Roster(ctx, client.Read{})
	if err != nil {
		return err
	}
	if err := d.network.Kill(retiring...); err != nil {
		return err
	}
	d.say("   The next leader finishes the change. The voters are %s, and the retired nodes are switched off.", strings.Join(governance.Names(roster.Current), ", "))
	return d.transfer(ctx, "bank1", "shipper2")
}

func (d *demo) verify(context.Context) error {
	if err := d.network.Kill(d.network.Nodes()...); err != nil {
		return err
	}
	for _, path := range d.receipts {
		proved, err := d.check(path, func(*receipt.Receipt) {})
		if err != nil {
			return err
		}
		var signers []string
		for _, voter := range proved.Signers {
			signers = append(signers, voter.Name)
		}
		d.say("   Valid: position %d, by %s: %s. Signed by %s.", proved.Position, proved.Member, trade.Describe(proved.Write), strings.Join(signers, ", "))
	}
	return nil
}

func (d *demo) tamper(context.Context) error {
	for _, forgery := range []struct {
		what string
		edit func(*receipt.Receipt)
	}{
		{"bank2 changed to bank5", func(r *receipt.Receipt) { r.Entry = bytes.Replace(r.Entry, []byte("bank2"), []byte("bank5"), 1) }},
		{"one node's signature only", func(r *receipt.Receipt) { r.Certificate.Signers = r.Certificate.Signers[:1] }},
	} {
		_, err := d.check(d.receipts[1], forgery.edit)
		if err == nil {
			return fmt.Errorf("a receipt with %s passed as valid", forgery.what)
		}
		d.say("   With %s, it is invalid: %v.", forgery.what, err)
	}
	return nil
}

func (d *demo) transfer(ctx context.Context, from, to string) error {
	return d.save(from+" transfers the bill to "+to, func() (*client.Done, error) {
		return d.clients[from].Transfer(ctx, demoBillID, trade.Party{Member: to})
	})
}

// save times a write, and keeps its receipt in a file.
func (d *demo) save(what string, write func() (*client.Done, error)) error {
	began := time.Now()
	done, err := write()
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	d.say("   %s: position %d, with a verified receipt after %.1f ms.", what, done.Position, time.Since(began).Seconds()*1000)
	path := filepath.Join(d.dir, fmt.Sprintf("receipt-%d.json", done.Position))
	d.receipts = append(d.receipts, path)
	return os.WriteFile(path, done.Receipt().Marshal(), 0o600)
}

// check verifies a receipt, once edited, from files alone.
func (d *demo) check(path string, edit func(*receipt.Receipt)) (*receipt.Proved, error) {
	genesis, err := governance.ReadGenesis(d.network.GenesisPath())
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r, err := receipt.Parse(text)
	if err != nil {
		return nil, err
	}
	edit(r)
	return receipt.Verify(r, genesis.ID())
}
