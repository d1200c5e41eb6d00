package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/trade"
)

// print shows a command's result: value with --json, and otherwise what forPeople writes, in which
// tabs separate aligned columns. A result that cannot be shown is not thereby refused or invalid.
func (a *app) print(value any, forPeople func(w io.Writer)) (err error) {
	if a.json {
		a.printed = true
		err = json.NewEncoder(os.Stdout).Encode(value)
	} else {
		var text strings.Builder
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		forPeople(table)
		_ = table.Flush() // a strings.Builder cannot fail
		_, err = io.WriteString(os.Stdout, inert(text.String()))
	}
	if err != nil {
		return exitError{exitNotNow, err}
	}
	return nil
}

// printExact prints a value. A pipe or a file gets its very bytes, and a terminal the text for people.
func printExact(value []byte, forPeople string) error {
	if info, err := os.Stdout.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		value = []byte(inert(forPeople) + "\n")
	}
	_, err := os.Stdout.Write(value)
	return err
}

// printf is print for a result that one format string tells.
func (a *app) printf(value any, format string, args ...any) error {
	return a.print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// progress tells the user on standard error what is going on.
func progress(format string, args ...any) {
	fmt.Fprintln(os.Stderr, inert(fmt.Sprintf(format, args...)))
}

func (a *app) printError(err error) {
	progress("tidewater: %v", err)
	if a.json && !a.printed {
		_ = a.print(map[string]string{"error": err.Error()}, nil)
	}
}

// inert escapes control characters, so that text from the ledger cannot drive a terminal.
func inert(text string) string {
	acts := func(r rune) bool { return (r < ' ' || r > '~') && r != '\n' && r != '\t' && !unicode.IsGraphic(r) }
	if !strings.ContainsFunc(text, acts) {
		return text
	}
	var b strings.Builder
	for _, r := range text {
		if acts(r) {
			b.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			b.WriteRune(r)
		}
	}
	return b.String()
}

func onlyIf(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func writeItems(w io.Writer, items []string) {
	for _, item := range items {
		fmt.Fprintf(w, "  - %s\n", item)
	}
}

func writeVersion(w io.Writer, h *trade.History, position uint64) {
	fmt.Fprintf(w, "Version\t%d; its last event is at position %d\nAs of\tposition %d\n", h.Version, h.ChangedAt, position)
}

func writeNext(w io.Writer, flag, next string) {
	if next != "" {
		fmt.Fprintf(w, "For the next page, add --%s=%s\n", flag, shellQuote(next))
	}
}

// invalid returns err, after printing a result that says more than it if JSON is wanted.
func (a *app) invalid(result any, err error) error {
	if a.json {
		return cmp.Or(a.print(result, nil), err)
	}
	return err
}

// reportProgress returns a function that says how far a long job has got, every few seconds.
func reportProgress(unit string) audit.Progress {
	last, before := time.Now(), uint64(0)
	return func(done, total uint64) {
		if before == 0 {
			last, before = time.Now(), done // a job may have resumed
		}
		if elapsed := time.Since(last); elapsed >= 2*time.Second {
			rate := float64(done-before) / elapsed.Seconds()
			left := time.Duration(float64(total-done)/rate) * time.Second
			progress("%d of %d %s, %.0f/s, about %v left", done, total, unit, rate, left)
			last, before = time.Now(), done
		}
	}
}
