// Package doctest keeps the manual true. Its tests run each page's shell blocks on a real network, run the Go
// examples from another module, and check the commands, flags, metrics and links that the pages name.
//
// A page's "sh" blocks form one bash script, which must succeed in a folder that holds only samples/.
// Three marks steer it:
//
//	<!-- doctest skip: REASON -->     on the line before a block: check its flags, but don't run it
//	<!-- doctest                      these lines are run, though readers don't see them
//	COMMANDS
//	-->
//	COMMAND   # exits 1               this line must end with that status
package doctest

import (
	"regexp"
	"strings"
)

// block is a fenced block of code, or hidden commands.
type block struct {
	language string
	text     string
	skipped  bool
}

var (
	blockPattern = regexp.MustCompile("(?ms)^<!-- doctest\n(.*?)^-->$|^(<!-- doctest skip: [^\n]+ -->\n)?```(\\w*)\n(.*?)^```$")
	failingLine  = regexp.MustCompile(`(?m)^(.*\S)\s+# exits (\d+)\b.*$`)
	// A mention is a subcommand, and then all up to the end of the command or of the inline code.
	mentionPattern = regexp.MustCompile("(?m)(?:^ *|[`(]|(?:do|&&|;) )tidewater((?: [a-z]+)+)((?: [^`#|;\n]*)?)(?:[`#|;)]|$)")
	flagPattern    = regexp.MustCompile(`--[a-z][a-z-]*`)
)

func blocks(page string) []block {
	var found []block
	for _, match := range blockPattern.FindAllStringSubmatch(page, -1) {
		if hidden := match[1]; hidden != "" {
			found = append(found, block{language: "sh", text: hidden})
		} else {
			found = append(found, block{language: match[3], text: match[4], skipped: match[2] != ""})
		}
	}
	return found
}

// script joins the shell blocks that a page runs.
func script(page string) string {
	var joined strings.Builder
	for _, b := range blocks(page) {
		if b.language == "sh" && !b.skipped {
			joined.WriteString(failingLine.ReplaceAllString(b.text, "status=0; $1 || status=$$?; test $$status = $2"))
		}
	}
	return joined.String()
}

// mention is a use of the tidewater command, in a block or in inline code.
type mention struct {
	words []string // subcommands, and perhaps plain arguments after them
	flags []string
}

func mentions(page string) []mention {
	var found []mention
	for _, match := range mentionPattern.FindAllStringSubmatch(strings.ReplaceAll(page, "\\\n", ""), -1) {
		found = append(found, mention{strings.Fields(match[1]), flagPattern.FindAllString(match[2], -1)})
	}
	return found
}
