package main

import (
	"crypto/rand"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
)

// governanceWrite is what the commands that write with the governance key have in common.
type governanceWrite struct {
	app          *app
	takesRef     bool // otherwise the reference follows from the write
	ref, receipt string
	picked       []string // further flags that a repeat needs, as for commandLine
}

func (a *app) governanceWrite(cmd *cobra.Command, takesRef bool) *governanceWrite {
	w := &governanceWrite{app: a, takesRef: takesRef}
	if takesRef {
		cmd.Flags().StringVar(&w.ref, "ref", "", "a reference of yours under which the write is saved at most once (default: a new one)")
	}
	cmd.Flags().StringVar(&w.receipt, "receipt", "", "write the receipt to this `file`")
	return w
}

// run returns the command's body. Unless a failure is for good, it shows how to repeat the very same write.
func (w *governanceWrite) run(write connectedFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		if err := checkReceiptPath(w.receipt, ""); err != nil {
			return err
		}
		if w.takesRef && !cmd.Flags().Changed("ref") {
			w.ref = rand.Text()
		}
		err := w.app.governing(write)(cmd, args)
		if err == nil || exitStatus(err) == exitWrongCall {
			return err
		}
		return w.app.failedWrite(cmd, err, append(w.picked, "ref", w.ref)...)
	}
}

// keep passes on the result of a write, after storing its receipt if that was asked for.
func (w *governanceWrite) keep(saved *client.Saved, err error) (*client.Saved, error) {
	if err != nil {
		return nil, err
	}
	return saved, keepReceipt(w.receipt, saved.Receipt)
}
