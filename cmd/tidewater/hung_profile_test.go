package main

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
)

// hungProfile returns a folder in which a pipe takes a file's place, and hangs for a time as a share does.
func hungProfile(t *testing.T, name string, hangs time.Duration) string {
	dir := t.TempDir()
	path := filepath.Join(dir, name)
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	free := func() {
		if pipe, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_ = os.Remove(path)
			_ = pipe.Close()
		}
	}
	timer := time.AfterFunc(hangs, free)
	t.Cleanup(func() { timer.Stop(); free() })
	return dir
}

// The commands run at once, since each takes 10 s.
func TestCommandsGiveUpOnAProfileThatHangs(t *testing.T) {
	t.Parallel()
	dir := hungProfile(t, "profile.json", time.Minute)
	var all sync.WaitGroup
	for _, line := range []string{"record put k v", "member key rotate", "member key list", "node sign card.json", "found sign charter.json"} {
		root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
		root.AddCommand((&app{as: dir, timeout: time.Second}).commands()...)
		cmd, args, err := root.Find(strings.Fields(line))
		if err != nil {
			t.Fatal(err)
		}
		cmd.SetContext(t.Context())
		all.Go(func() {
			if err := cmd.RunE(cmd, args); exitStatus(err) != exitNotNow || !strings.Contains(err.Error(), "the disk of "+dir) {
				t.Errorf("%s gives %v", line, err)
			}
		})
	}
	all.Wait()
}

func TestVerifyGivesUpOnAProfileThatHangs(t *testing.T) {
	t.Parallel()
	read := (&app{as: hungProfile(t, client.GenesisFile, 20*time.Second), timeout: time.Second}).genesisFlag(&cobra.Command{})
	if _, err := read(); exitStatus(err) != exitNotNow {
		t.Errorf("it gives %v", err)
	}
}
