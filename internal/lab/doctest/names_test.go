package doctest

import (
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
)

const checkout = "../../.."

func readFile(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(checkout, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// filesUnder gives the files below a folder of the checkout whose paths have an ending, and leaves out hidden folders
// and npm's packages.
func filesUnder(t *testing.T, folder, ending string) []string {
	t.Helper()
	var files []string
	err := fs.WalkDir(os.DirFS(checkout), folder, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != folder && (entry.Name()[0] == '.' || entry.Name() == "node_modules"):
			return fs.SkipDir
		case !entry.IsDir() && strings.HasSuffix(name, ending):
			files = append(files, name)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func allPages(t *testing.T) []string {
	t.Helper()
	pages, err := fs.Glob(os.DirFS(checkout), "docs/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatalf("no pages: %v", err)
	}
	return append(pages, "README.md")
}

func TestCommandsAndFlagsExist(t *testing.T) {
	effort.Long(t)
	helps := map[string]string{}
	help := func(words []string) string {
		command := strings.Join(words, " ")
		if _, asked := helps[command]; !asked {
			output, _ := exec.Command(localnettest.Binary(t), append(words, "--help")...).Output() // judged by its text
			helps[command] = string(output)
		}
		return helps[command]
	}
	for _, page := range allPages(t) {
		for _, m := range mentions(readFile(t, page)) {
			text := help(m.words)
			// A word that is no subcommand gets its group's help, and is wrong unless the group takes arguments too.
			isGroup := strings.Contains(text, "Available Commands:") && !strings.Contains(text, " ID ")
			if text == "" || isGroup && !strings.Contains(text, "tidewater "+strings.Join(m.words, " ")+" [") {
				t.Errorf("%s: there is no command %q", page, m.words)
				continue
			}
			for _, flag := range m.flags {
				if !strings.Contains(text, " "+flag+" ") {
					t.Errorf("%s: %q has no flag %s", page, m.words, flag)
				}
			}
		}
	}
}

func TestMetricsExist(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	var served strings.Builder
	for _, name := range network.Nodes() {
		node, err := nodedir.Load(filepath.Dir(network.LogPath(name)))
		if err != nil {
			t.Fatal(err)
		}
		response, err := http.Get("http://" + node.Settings.Metrics + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		_, err = io.Copy(&served, response.Body)
		_ = response.Body.Close()
		if err != nil {
			t.Fatal(err)
		}
	}
	metric := regexp.MustCompile(`tidewater_[a-z_]+`)
	// A counter by label is served only once it has counted something.
	names := append(metric.FindAllString(served.String(), -1), "tidewater_failed_calls_total")
	for _, file := range []string{"deploy/alerts.yml", "docs/operations.md"} {
		for _, name := range metric.FindAllString(readFile(t, file), -1) {
			if !slices.Contains(names, name) {
				t.Errorf("%s names %s, which no node serves", file, name)
			}
		}
	}
}
