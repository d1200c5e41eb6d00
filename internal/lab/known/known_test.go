package known

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
)

type watched struct {
	testing.TB
	failed bool
}

func (w *watched) Errorf(string, ...any) { w.failed = true }

func TestOnlyItsOwnSymptomExcusesACase(t *testing.T) {
	for _, c := range []struct {
		err   error
		fails bool
	}{
		{nil, false}, {Symptom("late"), false}, {fmt.Errorf("in seed 1: %w", Excess("a wait", 4, 2, 4)), false},
		{Excess("a wait", 5, 2, 4), true}, {context.DeadlineExceeded, true}, {errors.Join(Symptom("late"), errors.New("lost")), true},
	} {
		w := &watched{TB: t}
		if Bug(w, "planted", func() error { return c.err }); w.failed != c.fails {
			t.Errorf("with %v the test fails: %t", c.err, w.failed)
		}
	}
}

// Each case is planted as the only script of a copy of the project, beside the real runner and the real libraries.
func TestOnlyItsOwnSymptomExcusesAScript(t *testing.T) {
	effort.Long(t)
	if runtime.GOOS != "linux" {
		t.Skip("the scripts need Linux")
	}
	for name, c := range map[string]struct {
		folder, script string
		passes         bool
	}{
		"the symptom":        {"open", `verdict(False, "late")`, true},
		"no symptom":         {"open", `verdict(True, "in time")`, true},
		"a node that panics": {"open", `log = TMP / "net/nodes/n1/log"; log.parent.mkdir(parents=True); log.write_text("panic: planted"); verdict(False, "late")`, false},
		"a hang":             {"open", `time.sleep(600)`, false},
		"no set-up":          {"open", `need(False, "planted")`, false},
		"an exception":       {"open", `1 / 0`, false},
		"a slip in the code": {"open", `verdict(`, false},
		"no verdict":         {"open", `pass`, false},
		"a fix that holds":   {"fixed/bug", `verdict(True, "in time")`, true},
		"a bug that is back": {"fixed/bug", `verdict(False, "late")`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			data := filepath.Join(root, "internal/lab/known/testdata")
			text := fmt.Sprintf("#!/usr/bin/env python3\nimport sys\nsys.path.insert(0, %q)\nimport time\nfrom tw import *\n%s\n", data+"/lib", c.script)
			if err := errors.Join(
				os.CopyFS(root+"/scripts", os.DirFS("../../../scripts")), os.CopyFS(data+"/lib", os.DirFS("testdata/lib")),
				os.MkdirAll(filepath.Join(data, c.folder), 0o700), os.WriteFile(filepath.Join(data, c.folder, "run"), []byte(text), 0o700),
			); err != nil {
				t.Fatal(err)
			}
			runner := exec.Command(root + "/scripts/known-issues")
			if name == "a hang" {
				runner.Args = append(runner.Args, "--seconds", "1")
			}
			if output, err := runner.CombinedOutput(); (err == nil) != c.passes {
				t.Errorf("the runner ends with %v:\n%s", err, output)
			}
		})
	}
}
