package node

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/platform"
)

// Subject is what an operator vouches for. Each is a fact that the node cannot find out by itself.
type Subject string

// The subjects.
const (
	// ForVolumes says that no volume is late, so the node is to go on with the folders that it finds.
	ForVolumes Subject = "volumes"
	// ForDisk says that the data folder is the one that the node last ran with.
	ForDisk Subject = "disk"
	// ForCounter says that the platform counter is the one that the node last ran with.
	ForCounter Subject = "counter"
)

// Vouch records an operator's word in the stopped node whose folder is dir. It refuses a word that the node
// can tell is false, and one that the node does not need.
func Vouch(dir string, subject Subject) (err error) {
	n, release, err := holdStopped(dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, release()) }()
	data, err := n.openFolder()
	if _, waits := errors.AsType[*datadir.WaitError](err); waits && subject == ForVolumes {
		folder := n.folder()
		folder.Vouched = true
		if data, err = datadir.Open(folder); err != nil {
			return err
		}
		return data.Close()
	} else if err != nil {
		return err
	}
	stamp, objection := data.Ledger.Stamp(), objectionOfLabels(data)
	if err := data.Close(); err != nil {
		return err
	} else if subject == ForVolumes {
		return fmt.Errorf("node %s waits for no volume: just start it", n.home.Settings.Name)
	}
	return n.vouchBeside(stamp, objection, subject)
}

// objectionOfLabels says how the labels show that a data folder is not the one that the node last ran with, if they do.
func objectionOfLabels(data *datadir.Data) error {
	switch lender := data.Lender(); {
	case lender == datadir.UnknownLender:
		return errors.New("the data folder came without its labels, so it may be another node's, and lack writes that this node has signed")
	case lender != "":
		return fmt.Errorf("the data folder comes from node %s, so it may lack writes that this node has signed", lender)
	case data.IsOldCopy():
		return errors.New("the labels show that the data folder is an old copy, so it may lack writes that this node has signed")
	}
	return nil
}

// vouchBeside takes the stamp of the node's disk, and what its labels hold against it.
func (n *node) vouchBeside(stamp platform.Stamp, objection error, subject Subject) error {
	name := n.home.Settings.Name
	if _, err := n.counter.Begin(); err != nil {
		return err
	}
	if n.counter.Trusts(stamp) {
		return fmt.Errorf("node %s trusts its data folder already: just start it", name)
	}
	var err error
	switch {
	case subject == ForCounter:
		err = n.counter.VouchForCounter()
	case objection != nil:
		err = objection
	default:
		err = n.counter.VouchForDisk(stamp)
	}
	if err != nil {
		return fmt.Errorf("node %s does not take your word: %w. Put back the %s that it last ran with, or start it so that the others confirm it", name, err, subject)
	}
	return nil
}
