package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

// commandLine returns the command that is running, as a shell would take it. picked holds pairs of a
// flag's name and a value, each of which is added unless the value is empty or the flag was given.
func (a *app) commandLine(cmd *cobra.Command, picked ...string) string {
	var added []string
	for pair := range slices.Chunk(append(picked, "input", a.input, "as", a.as), 2) {
		if pair[1] != "" && !cmd.Flags().Changed(pair[0]) {
			added = append(added, "--"+pair[0], pair[1])
		}
	}
	end := len(os.Args)
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		end -= cmd.Flags().NArg() - dash + 1
	}
	words := slices.Concat(os.Args[:end], added, os.Args[end:])
	for i, word := range words {
		words[i] = shellQuote(word)
	}
	return strings.Join(words, " ")
}

var plainWord = regexp.MustCompile(`^[A-Za-z0-9_/.,:=@%+-]+$`)

// shellQuote quotes a word so that any POSIX shell reads it back exactly, and it is safe to show in a terminal.
// A line end stays as it is, since a shell would drop one that printf made.
func shellQuote(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	quoted := []byte{'\''}
	for len(word) > 0 {
		r, size := utf8.DecodeRuneInString(word)
		switch {
		case r == '\'':
			quoted = append(quoted, `'\''`...)
		case r == '\n' || r != utf8.RuneError && unicode.IsGraphic(r):
			quoted = append(quoted, word[:size]...)
		default:
			for _, c := range []byte(word[:size]) {
				quoted = fmt.Appendf(quoted, `'"$(printf '\%03o')"'`, c)
			}
		}
		word = word[size:]
	}
	return string(quoted) + "'"
}

// tieTo makes a printed repeat stand for this input alone. A file may have changed by then, and a pipe be empty.
func (a *app) tieTo(input []byte) error {
	sum := sha256.Sum256(input)
	digest := hex.EncodeToString(sum[:16])
	if a.input != "" && a.input != digest {
		return wrongCall("this repeats a write, but not with what the first run read, so nothing was sent: give it the same files or bytes")
	}
	a.input = digest
	return nil
}
