package main

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/daemon"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/member/gateway"
)

// tokenFolder is where in a profile the gateway keeps its tokens by default.
const tokenFolder = "gateway"

const tokensUsage = "the `folder` of the tokens (default: gateway/ in the profile)"

type gatewayFlags struct {
	listen, tokens, signIn, writeLog, certificate, key string
	hosts                                              []string
	governance, openAPI, behindProxy                   bool

	served *gateway.Certificate // from openListener
}

func (a *app) gatewayCommand() *cobra.Command {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the ledger as JSON over HTTP, and the console, for one member",
		Long: `Serve the ledger as JSON over HTTP, and the console, for one member.

It signs, batches, fails over and verifies receipts. It keeps no state, so you can run two.
A request needs a token from the --tokens folder: read.token, write.token or govern.token.
The gateway makes those that are missing. 'gateway token' makes tokens with names and limits.
/openapi.json describes the API.`,
		Example: `  tidewater gateway --as net/members/bank1
  curl -H "Authorization: Bearer $(cat net/members/bank1/gateway/read.token)" localhost:8080/v1/status`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.openAPI {
				_, err := os.Stdout.Write(gateway.OpenAPI())
				return err
			}
			log, flushLog := daemon.QueueLog(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
			defer flushLog()
			keys := gateway.NewKeyLog(log)
			options := client.Options{WithoutGovernanceKey: !f.governance, Signed: keys.Signed}
			return a.usingWith(options, func(c *client.Client) error { return a.serveGateway(cmd, c, &f, log, keys) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "127.0.0.1:8080", "the `address` to listen on; any but loopback needs --tls-cert or --behind-proxy")
	flags.StringVar(&f.tokens, "tokens", "", tokensUsage)
	flags.StringVar(&f.signIn, "sign-in", "", "let staff sign in through the OpenID Connect provider that this `file` describes")
	flags.StringVar(&f.writeLog, "write-log", "", "with named tokens or --sign-in, record who asks for each write in this `file` (default: writes.log beside the tokens)")
	flags.BoolVar(&f.governance, "governance", false, "load the governance key, so that govern.token can propose and vote")
	flags.StringSliceVar(&f.hosts, "host", nil, "a DNS `name` by which callers reach the gateway, besides localhost")
	flags.StringVar(&f.certificate, "tls-cert", "", "serve HTTPS with this certificate `file`, in PEM")
	flags.StringVar(&f.key, "tls-key", "", "the `file` of its private key")
	flags.BoolVar(&f.behindProxy, "behind-proxy", false, "serve plain HTTP on any address, since only a proxy that ends TLS can reach it")
	flags.BoolVar(&f.openAPI, "openapi", false, "print the OpenAPI document, and exit")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.AddCommand(a.tokenCommand())
	return asDaemon(cmd)
}

func (a *app) serveGateway(cmd *cobra.Command, c *client.Client, f *gatewayFlags, log *slog.Logger, keys *gateway.KeyLog) error {
	profile := c.Profile()
	if f.governance {
		if err := founding.CheckGovernanceKey(profile); err != nil {
			return wrongCall("%w", err)
		}
	}
	folder := cmp.Or(f.tokens, filepath.Join(profile.Dir, tokenFolder))
	tokens, err := door.Read(a.profileDisk(), func() (gateway.Tokens, error) { return gateway.LoadTokens(folder, f.governance) })
	if err != nil {
		return wrongCall("%w", err)
	}
	if f.writeLog != "" {
		if err := gateway.TryWriteLog(f.writeLog); err != nil {
			return wrongCall("--write-log: %w", err)
		}
	}
	provider, err := a.openProvider(f.signIn, profile, log)
	if err != nil {
		return err
	}
	listener, url, err := f.openListener(log)
	if err != nil {
		return wrongCall("%w", err)
	}
	defer listener.Close()
	err = a.print(map[string]string{"url": url, "tokens": folder}, func(w io.Writer) {
		fmt.Fprintf(w, "The gateway of %s and its console are at %s\nIts tokens are in %s.\n", profile.Name, url, folder)
	})
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(gateway.TuneRuntime())
	return gateway.New(gateway.Config{
		Client: c, Tokens: tokens, Staff: provider, Certificate: f.served, Hosts: f.hosts, Patience: a.timeout + time.Second, Log: log,
		Named: gateway.NamedTokensIn(folder), SignerOptions: client.Options{Timeout: a.timeout, Ephemeral: a.ephemeral, Signed: keys.Signed}, WriteLog: cmp.Or(f.writeLog, filepath.Join(folder, "writes.log")),
	}).Serve(cmd.Context(), listener)
}
