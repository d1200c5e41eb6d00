package main

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// mayBeEmpty are the flags for which an empty value says the same as none, and is harmless.
var mayBeEmpty = []string{"after", "as", "metrics", "node", "note"}

// checkFlags refuses values that parse but cannot be meant. An empty one is most likely an unset variable,
// which must not pass for an endorsement in blank, or switch off the check of a document or an anchor.
func checkFlags(cmd *cobra.Command, args []string) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" && !slices.Contains(mayBeEmpty, flag.Name) {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
		if placeholder, _ := pflag.UnquoteUsage(flag); placeholder == "file" || placeholder == "folder" {
			err = cmp.Or(err, checkLocalPath(flag.Value.String()))
			if paths, _ := cmd.Flags().GetStringArray(flag.Name); flag.Name == "file" {
				for _, path := range paths {
					err = cmp.Or(err, checkLocalPath(path))
				}
			}
		}
	})
	if len(args) > 0 && strings.HasSuffix(cmd.Use, "FOLDER") {
		err = cmp.Or(err, checkLocalPath(args[0]))
	}
	if timeout, _ := cmd.Flags().GetDuration("timeout"); timeout <= 0 { // every command has the flag
		return errors.New("--timeout must be above 0")
	}
	return err
}

var urlScheme = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// checkLocalPath refuses a path that stands for some other place. The system would make a folder named "s3:" or "~" here.
func checkLocalPath(path string) error {
	switch {
	case urlScheme.MatchString(path):
		return fmt.Errorf("%s is a URL, and only a path on this machine can be used: name a local file or folder, and copy it with that service's own tool", path)
	case path == "~" || strings.HasPrefix(path, "~/"):
		return fmt.Errorf("the shell has not expanded the ~ of %s: write $HOME in its place", path)
	}
	return nil
}

// readFlagsPlainly mends what pflag makes of numbers, lists and repeats, in a command and all under it.
func readFlagsPlainly(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		_, isList := flag.Value.(pflag.SliceValue)
		switch kind := flag.Value.Type(); {
		case kind == "stringArray", kind == "stringSlice" && !slices.Contains(mayBeEmpty, flag.Name):
			flag.Value = fullList{flag.Value, flag.Name}
			flag.DefValue = strings.TrimPrefix(flag.DefValue, "[]") // The help leaves out only an empty default that it knows as one.
		case slices.Contains([]string{"int", "int32", "int64", "uint", "uint32", "uint64"}, kind):
			flag.Value = decimal{flag.Value}
		}
		if !isList {
			flag.Value = single{flag.Value, flag}
		}
		if flag.DefValue == "0s" { // likewise
			flag.DefValue = "0"
		}
	})
	for _, child := range cmd.Commands() {
		readFlagsPlainly(child)
	}
}

// single is a value that cannot be given twice, where pflag would keep the last. A switch that is repeated says nothing new, and passes.
type single struct {
	pflag.Value
	flag *pflag.Flag
}

func (s single) Set(text string) error {
	if s.flag.Changed && (s.Type() != "bool" || text != s.String()) {
		return fmt.Errorf("--%s is given twice, and takes only one value", s.flag.Name)
	}
	return s.Value.Set(text)
}

// decimal is a number in which a leading zero does not mean octal.
type decimal struct{ pflag.Value }

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)

func (d decimal) Set(text string) error {
	if d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2")) != nil {
		return errors.New("it is not a whole number that this flag can take")
	}
	return nil
}

// fullList is a list that refuses an empty item, where pflag would drop it.
type fullList struct {
	pflag.Value
	name string
}

func (l fullList) Set(text string) error {
	if text == "" || l.Type() == "stringSlice" && slices.Contains(strings.Split(text, ","), "") {
		return fmt.Errorf("--%s is empty, or has an empty item", l.name)
	}
	return l.Value.Set(text)
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func networkFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("dir", "net", "the local network's `folder`")
}
