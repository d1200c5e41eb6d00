package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// failure is what --json shows of a write whose command did not finish.
type failure struct {
	Error  string `json:"error"`
	Result string `json:"result"`
	Rule   string `json:"rule,omitempty"`
	Repeat string `json:"repeat,omitempty"`

	Instruction string `json:"instruction,omitempty"` // under which the write waits for a second key
}

const resultSaved = "saved"

// afterSaving is a failure of what a command does once its write is saved. It must not pass for a refusal.
type afterSaving struct{ error }

func savedBut(position uint64, what string, cause error) error {
	return afterSaving{fmt.Errorf("the write is saved at position %d, but %s: %w", position, what, cause)}
}

// withoutVerdict turns the nodes' refusal of a key into "not now". It is no verdict on what was asked under that key.
func withoutVerdict(err error) error {
	cause, ok := errors.AsType[*client.Error](err)
	if ok && cause.Rule == client.RuleForbidden && cause.Result == client.Refused && cause.Node != "" { // The SDK's own stands.
		cause.Result = client.NotNow
	}
	return err
}

func failureOf(err error) failure {
	f := failure{Error: err.Error(), Result: client.Refused.String()}
	if _, saved := errors.AsType[afterSaving](err); saved {
		f.Result = resultSaved
	} else if cause, ok := errors.AsType[*client.Error](withoutVerdict(err)); ok {
		f.Result, f.Rule, f.Instruction = cause.Result.String(), cause.Rule, cause.Instruction
	} else if exitStatus(err) == exitNotNow {
		f.Result = client.Unknown.String()
	}
	return f
}

// failedWrite reports a failure and, unless it is for good, the command that repeats the very same write.
// picked is as for commandLine.
func (a *app) failedWrite(cmd *cobra.Command, err error, picked ...string) error {
	f := failureOf(err)
	if f.Result == client.WrongCall.String() {
		err = exitError{exitWrongCall, err}
	} else if f.Result != client.Refused.String() {
		if f.Repeat = a.commandLine(cmd, picked...); f.Rule == client.RuleAwaitingApproval {
			next := "To approve it, run with another key's profile:\n  tidewater instruction approve"
			if e, ok := errors.AsType[*client.Error](err); ok && e.FilerRevoked {
				next = "To renew it, run:\n  tidewater instruction renew"
			}
			err = fmt.Errorf("%w\n%s %s", err, next, f.Instruction)
		} else if f.Rule == trade.RuleLapsed {
			err = fmt.Errorf("%w\n%s", err, lapsedHint)
		}
		err = toRepeat(err, f.Repeat)
	}
	if a.json && !a.printed {
		_ = a.print(f, nil) // standard error and the exit status say the same
	}
	return err
}

func toRepeat(cause error, command string) error {
	return exitError{exitNotNow, fmt.Errorf("%w\nTo repeat it safely, run:\n  %s", cause, command)}
}
