package doctest

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A link leads from a page to a file of the checkout, and perhaps to a heading in it.
type link struct{ target, heading string }

var linkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)

func linksOf(t *testing.T, page string) []link {
	t.Helper()
	var links []link
	for _, match := range linkPattern.FindAllStringSubmatch(readFile(t, page), -1) {
		target := page
		if match[1] != "" {
			target = path.Join(path.Dir(page), match[1])
		}
		links = append(links, link{target, match[2]})
	}
	return links
}

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range slices.Concat(allPages(t), []string{"CHANGELOG.md"}, filesUnder(t, "journal", ".md")) {
		for _, l := range linksOf(t, page) {
			if _, err := os.Stat(filepath.Join(checkout, l.target)); err != nil {
				t.Errorf("%s links to %s, which is missing", page, l.target)
			} else if l.heading != "" && !slices.Contains(headingIDs(readFile(t, l.target)), l.heading) {
				t.Errorf("%s links to %s#%s, which is no heading there", page, l.target, l.heading)
			}
		}
	}
}

func TestCommentsCiteJournalPagesThatExist(t *testing.T) {
	pages := filesUnder(t, "journal", ".md")
	for _, file := range filesUnder(t, ".", ".go") {
		for _, cited := range captures(`\b(journal/[\w./-]+\.md)`, readFile(t, file)) {
			if !slices.Contains(pages, cited) {
				t.Errorf("%s cites %s, which is missing", file, cited)
			}
		}
	}
}

func TestAnIndexListsEachJournalPage(t *testing.T) {
	const index, indexOfBugs = "journal/README.md", "journal/bugs/README.md"
	listed := slices.Concat(linksOf(t, index), linksOf(t, indexOfBugs))
	for _, page := range filesUnder(t, "journal", ".md") {
		switch {
		case page == index:
		case path.Dir(page) == "journal":
			t.Errorf("%s belongs in one of the folders that %s describes", page, index)
		case !slices.Contains(listed, link{target: page}):
			t.Errorf("%s needs a line in %s, or in %s if it is a bug's", page, index, indexOfBugs)
		}
	}
}

// headingIDs gives the fragments by which GitHub lets a link reach a page's headings.
func headingIDs(page string) []string {
	punctuation := regexp.MustCompile(`[^\w -]`)
	var ids []string
	for _, match := range regexp.MustCompile(`(?m)^#+ (.*)$`).FindAllStringSubmatch(page, -1) {
		ids = append(ids, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return ids
}
