package hsm_test

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/softhsm"
)

// signalProgram signals this process's child that has loaded the token's module.
func signalProgram(t *testing.T, token *softhsm.Token, signal syscall.Signal) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, _ := p.Stat(); stat.PPID != os.Getpid() {
			continue
		}
		if environment, _ := p.Environ(); slices.Contains(environment, token.Env[1]) && syscall.Kill(p.PID, signal) == nil {
			return
		}
	}
	t.Fatal("there is no such program")
}

func TestAModuleThatCrashesOrHangsIsReplaced(t *testing.T) {
	effort.Long(t)
	token, key := newKey(t)
	signalProgram(t, token, syscall.SIGKILL)
	await(t, key, "signed")
	signalProgram(t, token, syscall.SIGSTOP)
	await(t, key, "has not answered within 3s")
	await(t, key, "signed")
}
