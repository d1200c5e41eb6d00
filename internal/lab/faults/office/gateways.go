package office

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// pair is two gateways of one member. At any time at least one of them runs.
type pair struct {
	*Office
	member    string
	profile   string
	token     string
	log       *os.File
	web       *http.Client
	processes [2]*exec.Cmd
	urls      [2]atomic.Pointer[string] // nil while that gateway is down
}

// startGateways returns a pair that must be closed, even with an error.
func (o *Office) startGateways(member, profile string) (p *pair, err error) {
	p = &pair{Office: o, member: member, profile: profile, web: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}}
	if p.log, err = os.OpenFile(filepath.Join(o.Dir, "gateways.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644); err != nil {
		return p, err
	}
	if err := errors.Join(p.start(0), p.start(1)); err != nil {
		return p, err
	}
	token, err := os.ReadFile(filepath.Join(profile, "gateway", "write.token"))
	p.token = strings.TrimSpace(string(token))
	return p, err
}

func (p *pair) start(side int) error {
	process := exec.Command(p.Binary, "gateway", "--as", p.profile, "--listen", "127.0.0.1:0", "--json")
	process.Stderr, process.Env = p.log, append(os.Environ(), "GORACE=halt_on_error=1")
	output, err := process.StdoutPipe()
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		return fmt.Errorf("starting a gateway: %w", err)
	}
	p.processes[side] = process
	var started struct{ URL string }
	if err := json.NewDecoder(output).Decode(&started); err != nil {
		return fmt.Errorf("a gateway did not start; see %s: %w", p.log.Name(), err)
	}
	p.urls[side].Store(&started.URL)
	return nil
}

func (p *pair) kill(side int) {
	process := p.processes[side]
	if process == nil {
		return
	}
	p.urls[side].Store(nil)
	p.processes[side] = nil
	_ = process.Process.Kill() // Wait tells whether it had ended by itself
	if err := process.Wait(); process.ProcessState.Exited() {
		p.Incident("a gateway ended unprovoked (%v); see %s", err, p.log.Name())
	}
}

func (p *pair) close() error {
	p.kill(0)
	p.kill(1)
	p.web.CloseIdleConnections()
	return p.log.Close()
}

// killInTurn kills each gateway in the middle of its requests, and starts it again. That excuses no wait.
func (p *pair) killInTurn(ctx context.Context, random *rand.Rand) error {
	for side := 0; ctx.Err() == nil; side = 1 - side {
		pause(ctx, random, 4*time.Second)
		fault := record.Fault{Kind: "kill-gateway", From: record.Now()}
		p.kill(side)
		pause(ctx, random, 500*time.Millisecond)
		if err := p.start(side); err != nil {
			return err
		}
		fault.To = record.Now()
		p.Add(func(r *record.Record) { r.Faults = append(r.Faults, fault) })
	}
	return nil
}

var errDown = errors.New("the gateway is down")

// call makes one request of the first gateway if side is even, and otherwise of the second.
func (p *pair) call(ctx context.Context, side int, method, path string, header http.Header, body []byte) (*http.Response, error) {
	url := p.urls[side%2].Load()
	if url == nil {
		return nil, errDown
	}
	request, err := http.NewRequestWithContext(ctx, method, *url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	request.Header.Set("Authorization", "Bearer "+p.token)
	return p.web.Do(request)
}
