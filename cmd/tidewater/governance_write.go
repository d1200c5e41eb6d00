package main

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/member/evidence"
)

// governanceWrite is what the commands that write with the governance key have in common.
type governanceWrite struct {
	app          *app
	takesRef     bool // otherwise the reference follows from the write
	ref, receipt string
	picked       []string // further flags that a repeat needs, as for commandLine
	prepare      string
	newKey       func() (*client.KeyPlace, error) // set by the commands that make a key, and go on once it is added
}

func (a *app) governanceWrite(cmd *cobra.Command, takesRef bool) *governanceWrite {
	w := &governanceWrite{app: a, takesRef: takesRef}
	if takesRef {
		cmd.Flags().StringVar(&w.ref, "ref", "", "a reference of yours under which the write is saved at most once (default: a new one)")
	}
	cmd.Flags().StringVar(&w.receipt, "receipt", "", "write the receipt to this `file`")
	cmd.Flags().StringVar(&w.prepare, "prepare", "", "save nothing, and write a draft to this `file`, for a governance key that is offline: see 'tidewater draft'")
	cmd.MarkFlagsMutuallyExclusive("prepare", "receipt")
	return w
}

// run returns the command's body. Unless a failure is for good, it shows how to repeat the very same write.
func (w *governanceWrite) run(write connectedFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		if err := evidence.CheckReceiptPath(w.receipt, ""); err != nil {
			return err
		}
		if w.takesRef && !cmd.Flags().Changed("ref") {
			w.ref = rand.Text()
		}
		options, err := w.options()
		if err != nil {
			return err
		}
		cmd.SetContext(client.Unshown(cmd.Context()))
		err = w.app.connectedWith(options, write)(cmd, args)
		if unsigned, drafted := errors.AsType[*client.Unsigned](err); drafted {
			return w.keepDraft(cmd, unsigned.Draft)
		}
		if missing, ok := errors.AsType[*fs.PathError](err); ok && options.Offline && strings.HasPrefix(filepath.Base(missing.Path), "writer-") {
			return wrongCall("%w; if that key is lost, replace it with 'tidewater member key rotate --prepare FILE', and --hsm none or --hsm URI", err)
		}
		if err == nil || exitStatus(err) == exitWrongCall {
			return err
		}
		return w.app.failedWrite(cmd, err, append(w.picked, "ref", w.ref)...)
	}
}

func (w *governanceWrite) options() (options client.Options, err error) {
	options.Governing, options.Offline = w.prepare == "", w.prepare != ""
	if w.newKey != nil {
		if options.NewKeys, err = w.newKey(); err != nil {
			return options, err
		}
	}
	_, err = evidence.ReadReplaced(w.prepare, "a draft", client.ParseDraft)
	return options, err
}

func (w *governanceWrite) keepDraft(cmd *cobra.Command, d *client.Draft) error {
	goOn := "\nOnce it has been submitted, go on with the change by running this again:\n\n  " + w.app.commandLine(cmd, w.picked...) + "\n"
	return w.app.keepDraft(d, w.prepare, onlyIf(w.newKey != nil, goOn))
}

// keep passes on the result of a write, after storing its receipt if that was asked for.
func (w *governanceWrite) keep(saved *client.Saved, err error) (*client.Saved, error) {
	if err != nil {
		return nil, err
	}
	return saved, keepReceipt(w.receipt, saved.Receipt)
}
