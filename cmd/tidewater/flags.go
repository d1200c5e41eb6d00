package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// mayBeEmpty are the flags for which an empty value says the same as none, and is harmless.
var mayBeEmpty = []string{"after", "as", "metrics", "node", "note"}

// checkFlags refuses values that parse but cannot be meant. An empty one is most likely an unset variable,
// which must not pass for an endorsement in blank, or switch off the check of a document or an anchor.
func checkFlags(cmd *cobra.Command) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" && !slices.Contains(mayBeEmpty, flag.Name) {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
	})
	if timeout, _ := cmd.Flags().GetDuration("timeout"); timeout <= 0 { // every command has the flag
		return errors.New("--timeout must be above 0")
	}
	return err
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func networkFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("dir", "net", "the local network's `folder`")
}
