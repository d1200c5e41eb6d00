package daemon_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/trade"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// process is a tidewater that ends with its test.
type process struct {
	*exec.Cmd
	output io.Reader
	exited chan struct{}
}

// start runs tidewater with a limit of 256 open files.
func start(t *testing.T, stderr *os.File, args ...string) *process {
	t.Helper()
	p := &process{exited: make(chan struct{})}
	p.Cmd = exec.Command("sh", append([]string{"-c", `ulimit -n 256 && exec "$@"`, "sh", localnettest.Binary(t)}, args...)...)
	output, stdout, err := os.Pipe()
	p.output, p.Stdout, p.Stderr = output, stdout, stderr
	must(t, err, p.Start(), stdout.Close())
	go func() {
		defer close(p.exited)
		_ = p.Wait()
	}()
	t.Cleanup(func() {
		_ = p.Process.Kill()
		<-p.exited
		_ = output.Close()
	})
	return p
}

func (p *process) exitsWith(t *testing.T, status int) {
	t.Helper()
	select {
	case <-p.exited:
	case <-patient(t).Done():
		t.Fatal("the process goes on")
	}
	if p.ProcessState.ExitCode() != status {
		t.Fatalf("the process ended with %v", p.ProcessState)
	}
}

func startGateway(t *testing.T, network *localnet.Network, stderr *os.File) (p *process, address string) {
	t.Helper()
	p = start(t, stderr, "gateway", "--as", network.Profile("bank1"), "--listen", "127.0.0.1:0", "--json")
	var announced struct{ URL string }
	must(t, json.NewDecoder(p.output).Decode(&announced))
	return p, strings.TrimPrefix(announced.URL, "http://")
}

func fileLog(t *testing.T, path string) *os.File {
	f, err := os.Create(path)
	must(t, err)
	t.Cleanup(func() { _ = f.Close() })
	return f
}

// abandonedLog returns a pipe whose reader has gone.
func abandonedLog(t *testing.T) *os.File {
	r, w, err := os.Pipe()
	must(t, err, r.Close())
	t.Cleanup(func() { _ = w.Close() })
	return w
}

// blockedLog returns a pipe that is full, and that nobody reads.
func blockedLog(t *testing.T) *os.File {
	r, w, err := os.Pipe()
	must(t, err, w.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	t.Cleanup(func() { _ = errors.Join(r.Close(), w.Close()) })
	if _, err := w.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the pipe is not full:", err)
	}
	return w
}

func awaitReady(t *testing.T, address string) {
	t.Helper()
	for ctx := patient(t); ; time.Sleep(50 * time.Millisecond) {
		if status, err := ask(t, address, "/readyz"); status == http.StatusOK {
			return
		} else if ctx.Err() != nil {
			t.Fatalf("%s is not ready: %d, %v", address, status, err)
		}
	}
}

func TestANodeAndAGatewayOutliveTheirLogAndTerminal(t *testing.T) {
	for name, open := range map[string]func(*testing.T) *os.File{"abandoned": abandonedLog, "blocked": blockedLog} {
		t.Run(name, func(t *testing.T) {
			network, log := localnettest.Create(t, localnet.Options{Nodes: 3}), open(t)
			must(t, network.Start("n2")) // so nothing commits without n1
			node := start(t, log, "node", "run", network.NodeDir("n1"))
			gateway, address := startGateway(t, network, log)
			awaitReady(t, address)

			must(t, node.Process.Signal(syscall.SIGHUP), gateway.Process.Signal(syscall.SIGHUP))
			if status, err := ask(t, address, "/v1/status"); status != http.StatusUnauthorized {
				t.Fatal(status, err)
			}
			_, err := localnettest.Client(t, network, "bank2").Write(patient(t), trade.AppendRecord("a", "b", nil, false))
			must(t, err)
			awaitReady(t, address)

			start(t, log, "node", "run", network.NodeDir("n1")).exitsWith(t, 3) // it is running already, and cannot say so
			for _, p := range []*process{gateway, node} {
				must(t, p.Process.Signal(syscall.SIGTERM))
				p.exitsWith(t, 0)
			}
		})
	}
}

// crowd opens more connections than the process has descriptors, and keeps them until the test ends.
func crowd(t *testing.T, address, request string) {
	for range 300 {
		conn, err := net.DialTimeout("tcp", address, time.Second)
		if err != nil {
			return // the kernel's queue is full too
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = io.WriteString(conn, request) // it may have been turned away
	}
}

const probe = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"

func TestAGatewayDialsAgainThoughItsCallersKeepTheirConnections(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	_, address := startGateway(t, network, fileLog(t, filepath.Join(t.TempDir(), "log")))
	awaitReady(t, address)
	must(t, network.Kill(network.Nodes()...))
	crowd(t, address, probe)
	must(t, network.Up(patient(t)))
	awaitReady(t, address)
}

func TestCallersCannotTakeTheDescriptorsThatANodeNeeds(t *testing.T) {
	network := localnettest.Create(t, localnet.Options{Nodes: 3})
	home, err := nodedir.Load(network.NodeDir("n1"))
	must(t, err, network.Start("n2"))
	node := start(t, fileLog(t, network.LogPath("n1")), "node", "run", home.Dir)
	must(t, network.AwaitConfirmed(patient(t), "n1", "n2"))
	c := localnettest.Client(t, network, "bank1")
	_, err = c.AwaitLeader(patient(t))
	must(t, err)

	crowd(t, home.Settings.Listen, "")
	crowd(t, home.Settings.Metrics, probe)
	awaitReady(t, home.Settings.Metrics)
	_, err = c.Write(patient(t), trade.AppendRecord("a", "b", nil, false))
	must(t, err, node.Process.Signal(syscall.SIGTERM)) // a stop saves the state in new files
	node.exitsWith(t, 0)
	if text := network.LogTail("n1", 1000); strings.Contains(text, "too many open files") {
		t.Error(text)
	}
}

func TestTheMemoryLimitFollowsTheCache(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	limits := map[string]float64{}
	caches := map[string]int64{"n1": 64 << 20, "n2": 64 << 20, "n3": 1 << 30}
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Settings: func(s *nodedir.Settings) { s.CacheBytes = caches[s.Name] }})
	for name := range caches {
		home, err := nodedir.Load(network.NodeDir(name))
		must(t, err)
		response, err := http.Get("http://" + home.Settings.Metrics + "/metrics")
		must(t, err)
		text, err := io.ReadAll(response.Body)
		must(t, err, response.Body.Close())
		limits[name], err = strconv.ParseFloat(string(regexp.MustCompile(`(?m)^go_gc_gomemlimit_bytes (.*)`).FindSubmatch(text)[1]), 64)
		must(t, err)
	}
	if blocks := float64(state.HeapBytes(caches["n3"]) - state.HeapBytes(caches["n1"])); limits["n3"]-limits["n1"] != blocks {
		t.Errorf("n3 has %.0f more bytes of cache on its heap, and the limits are %v", blocks, limits)
	}
}
