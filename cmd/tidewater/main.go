// Command tidewater runs, governs, uses and audits a Tidewater ledger.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// Exit statuses, which outside scripts rely on.
const (
	exitRefused   = 1 // refused or invalid
	exitWrongCall = 2
	exitNotNow    = 3 // not now or unknown
)

// exitError is an error that chooses the exit status. exitStatus picks one for any other.
type exitError struct {
	status int
	error
}

func (e exitError) Unwrap() error { return e.error }

// wrongCall reports a mistake in the flags or arguments.
func wrongCall(format string, args ...any) error {
	return exitError{exitWrongCall, fmt.Errorf(format, args...)}
}

// app holds the flags that every command has.
type app struct {
	as        string
	json      bool
	ephemeral bool // the profile's session is neither read nor stored
	timeout   time.Duration
	input     string // a digest of what a write has read from a file
	printed   bool   // standard output has its one JSON value
}

func (a *app) commands() []*cobra.Command {
	return []*cobra.Command{
		// Local network and nodes.
		a.demoCommand(), a.upCommand(), a.downCommand(), a.statusCommand(), a.nodeCommand(),

		// Trade.
		a.billCommand(), a.creditCommand(), a.recordCommand(), a.instructionCommand(), a.listCommand(0), a.searchCommand(), a.feedCommand(), a.parcelCommand(),

		// Governance.
		a.proposeCommand(), a.voteCommand(), a.proposalCommand(), a.draftCommand(), a.rosterCommand(), a.memberCommand(), a.foundCommand(), a.recoverCommand(),

		// Auditing.
		a.verifyCommand(), a.receiptCommand(), a.anchorCommand(), a.consistencyCommand(), a.exportCommand(), a.auditCommand(), a.monitorCommand(), a.blameCommand(),

		// Measuring and serving.
		a.gatewayCommand(), a.benchCommand(), a.generateCommand(), a.versionCommand(),
	}
}

// markRuns sets *ran once a command's own code starts; any earlier error is a wrong call. It also
// makes a group of commands refuse a subcommand that it doesn't have.
func markRuns(cmd *cobra.Command, ran *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := checkFlags(cmd, args); err != nil {
				return err
			}
			*ran = true
			return run(cmd, args)
		}
	} else if cmd.HasParent() {
		cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	for _, child := range cmd.Commands() {
		markRuns(child, ran)
	}
}

// root returns the command that holds all others.
func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:           "tidewater",
		Short:         "A ledger of bills of lading and letters of credit, run by its members together",
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRun: collectLate(),
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.as, "as", os.Getenv("TIDEWATER_AS"), "a member's or auditor's profile `folder` (or TIDEWATER_AS)")
	flags.BoolVar(&a.ephemeral, "ephemeral", false, "neither use nor store the profile's session, so that a stale read may be older than an earlier answer")
	flags.BoolVar(&a.json, "json", false, "print one JSON value")
	flags.DurationVar(&a.timeout, "timeout", 10*time.Second, "how long to wait for the network's answer")
	flags.StringVar(&a.input, "input", "", "write only if what is read from files has this `digest`")
	flags.Lookup("input").Hidden = true // only the command that repeats a write needs it
	root.AddCommand(a.commands()...)
	a.addVersionFlag(root)
	readFlagsPlainly(root)
	return root
}

func run() int {
	a := &app{}
	root, ran := a.root(), false
	markRuns(root, &ran)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // so that a second signal ends a command that is slow to stop
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !ran {
		err = wrongCall("%w (see '%s --help')", err, cmd.CommandPath())
	}
	a.printError(err)
	return exitStatus(err)
}

// wrongPaths are the system's errors that no repeat of the command will cure.
var wrongPaths = []syscall.Errno{syscall.EISDIR, syscall.ENOTDIR, syscall.EEXIST, syscall.ELOOP, syscall.ENAMETOOLONG}

func exitStatus(err error) int {
	var chosen exitError
	switch {
	case errors.Is(err, door.ErrGivenUp):
		return exitNotNow
	case errors.As(err, &chosen):
		return chosen.status
	case errors.As(err, new(evidence.Misplaced)):
		return exitWrongCall
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled), errors.Is(err, audit.ErrNotHeld), errors.Is(err, audit.ErrUnproved):
		return exitNotNow
	case errors.Is(err, document.ErrNotCompared), errors.Is(err, receipt.ErrNeedsAnchor), errors.Is(err, receipt.ErrNeedsOrder), errors.Is(err, receipt.ErrOtherKind),
		errors.Is(err, receipt.ErrNeedsReceipt), client.ResultOf(err) == client.WrongCall:
		return exitWrongCall
	case client.ResultOf(err) == client.NotNow, errors.Is(err, sig.ErrCannotSign):
		return exitNotNow
	}
	return statusOfSurroundings(err)
}

// isUnread reports whether evidence is there but could not be read, which says nothing against it.
// Evidence that is missing from a folder does.
func isUnread(err error) bool {
	return err != nil && statusOfSurroundings(err) != exitRefused && !errors.Is(err, fs.ErrNotExist)
}

// statusOfSurroundings keeps a fault of the disk, the network or the process from passing for a verdict.
func statusOfSurroundings(err error) int {
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	_, fromFile := errors.AsType[*fs.PathError](err)
	_, fromNetwork := errors.AsType[net.Error](err)
	switch {
	case fromSystem && slices.Contains(wrongPaths, errno), errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission), errors.Is(err, files.ErrNotPlain):
		return exitWrongCall
	case isWrongAddress(err):
		return exitWrongCall
	case fromSystem, fromFile, fromNetwork:
		return exitNotNow
	}
	return exitRefused
}

// isWrongAddress picks out the network's errors that are about an address as it was typed.
func isWrongAddress(err error) bool {
	_, malformed := errors.AsType[*net.AddrError](err)
	_, notIP := errors.AsType[*net.ParseError](err)
	link, inURL := errors.AsType[*url.Error](err)
	lookup, inLookup := errors.AsType[*net.DNSError](err)
	return malformed || notIP || inURL && link.Op == "parse" || inLookup && lookup.IsNotFound || errors.Is(err, syscall.EADDRNOTAVAIL)
}

func main() { os.Exit(run()) }
