package daemon_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

const prometheusSettings = `global: { scrape_interval: 6s, scrape_timeout: 6s, evaluation_interval: 500ms }
rule_files: [rules.yml]
scrape_configs:
  - job_name: tidewater-gateway
    scheme: https
    tls_config: { insecure_skip_verify: true }
    authorization: { credentials_file: %q }
    static_configs: [{ targets: [%q] }]
`

// startPrometheus loads the shipped alerts less their waits, which deploy/alerts_test.yml tests.
func startPrometheus(t *testing.T, network *localnet.Network, gateway string) (address string) {
	dir := t.TempDir()
	rules, unread := os.ReadFile("../../deploy/gateway-alerts.yml")
	address, err := network.FreeAddress()
	must(t, unread, err,
		os.WriteFile(filepath.Join(dir, "rules.yml"), regexp.MustCompile(`(?m)^ +for: .*\n`).ReplaceAll(rules, nil), 0o600),
		os.WriteFile(filepath.Join(dir, "prometheus.yml"), fmt.Appendf(nil, prometheusSettings, filepath.Join(network.Profile("bank1"), "gateway", "read.token"), gateway), 0o600))
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	server.Dir = dir
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return address
}

// firing returns the name and severity of each alert that fires.
func firing(t *testing.T, prometheus string) (alerts []string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+prometheus+"/api/v1/query?query="+url.QueryEscape(`ALERTS{alertstate="firing"}`), nil)
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return []string{err.Error()}
	}
	defer response.Body.Close()
	var answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return []string{err.Error()}
	}
	for _, found := range answer.Data.Result {
		alerts = append(alerts, strings.TrimPrefix(found.Metric["alertname"], "Tidewater")+"/"+found.Metric["severity"])
	}
	slices.Sort(alerts)
	return alerts
}

func writeCertificate(t *testing.T, path string, days int) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().AddDate(0, 0, days), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, unsigned := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	both := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	must(t, unsigned, err, os.WriteFile(path, both, 0o600))
}

func TestPrometheusTellsTheOperator(t *testing.T) {
	effort.Long(t)
	if _, err := exec.LookPath("prometheus"); err != nil {
		effort.Lack(t, "Prometheus")
	}
	network := localnettest.Start(t, localnet.Options{Nodes: 5})
	certificate := filepath.Join(t.TempDir(), "both.pem")
	writeCertificate(t, certificate, 10)
	gateway := start(t, fileLog(t, filepath.Join(t.TempDir(), "log")), "gateway", "--as", network.Profile("bank1"), "--listen", "127.0.0.1:0", "--json", "--tls-cert", certificate, "--tls-key", certificate)
	var announced struct{ URL string }
	must(t, json.NewDecoder(gateway.output).Decode(&announced))
	prometheus := startPrometheus(t, network, strings.TrimPrefix(announced.URL, "https://"))
	expect := func(want ...string) {
		t.Helper()
		for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
			if got := firing(t, prometheus); slices.Equal(got, want) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("these fire: %q, want %q", got, want)
			}
		}
	}

	motion := governance.Motion{Action: governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: "99.0.0", Apply: governance.MaxApplyVersion}}}}}
	id, _, err := localnettest.Client(t, network, "bank2").Propose(patient(t), "alert", motion)
	must(t, err)
	expect("GatewayCertificateAgeing/warning", "VoteAwaited/info")

	writeCertificate(t, certificate, 1)
	must(t, network.Vote(patient(t), "bank1", id))
	expect("GatewayCertificateAgeing/warning", "GatewayCertificateExpiring/critical")

	writeCertificate(t, certificate, 90)
	nodes := network.Nodes()
	must(t, network.Kill(nodes[0]))
	expect("OneVoterMayFail/warning")

	must(t, os.WriteFile(certificate, []byte("half a renewal"), 0o600), network.Kill(nodes[1]))
	expect("GatewayCertificateStuck/warning", "NoVoterMayFail/critical")

	writeCertificate(t, certificate, 90)
	must(t, network.Pause(nodes[2]))
	expect("NoMajority/critical", "ProposalsUnread/warning")

	must(t, network.Resume(nodes[2]), network.Start(nodes[:2]...))
	expect()
}
