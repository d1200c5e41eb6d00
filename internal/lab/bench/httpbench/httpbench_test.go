package httpbench

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bench/load"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/gateway"
)

func TestItCountsEveryWriteAndCatchesAFalseAnswer(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	honest := gateway.New(gateway.Config{Client: localnettest.Client(t, network, "shipper1"), Tokens: gateway.Tokens{Write: "token"}, Log: slog.Default()})
	var lying atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if lying.Load() && strings.HasSuffix(r.URL.Path, "/transfer") {
			_, _ = w.Write([]byte(`{"position":1,"id":"another","receipt":{}}`))
			return
		}
		honest.ServeHTTP(w, r)
	}))
	defer server.Close()
	config := Config{
		Plan:    load.Plan{Rate: 200, Group: 1, Duration: time.Second / 2, Seed: 1},
		Profile: network.Profile("shipper1"), Address: server.Listener.Addr().String(), Token: "token", Timeout: 30 * time.Second,
	}
	report, err := Run(t.Context(), config)
	if err != nil || report.Saved != 100 || report.Direct.Saved != 100 || report.Complaint != "" {
		t.Fatalf("%+v, %v", report, err)
	}
	lying.Store(true)
	if report, err = Run(t.Context(), config); err != nil || report.Wrong == 0 || report.Direct.Wrong != 0 {
		t.Fatalf("with false answers: %+v, %v", report, err)
	}
}
