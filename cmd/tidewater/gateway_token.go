package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/member/gateway"
)

func (a *app) tokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Give each person or system a gateway token of its own, with limits"}
	given := cmd.PersistentFlags().String("tokens", "", tokensUsage)
	inFolder := func(run func(tokens *gateway.NamedTokens, args []string) error) runFunc {
		return func(_ *cobra.Command, args []string) error {
			if *given != "" {
				return run(gateway.NamedTokensIn(*given), args)
			}
			profile, err := a.profile()
			if err != nil {
				return err
			}
			return a.profileDisk().Do(func() error { return run(gateway.NamedTokensIn(filepath.Join(profile, tokenFolder)), args) })
		}
	}
	add := &cobra.Command{
		Use:     "add NAME",
		Short:   "Make a token, and print its secret",
		Long:    "Make a token, and print its secret, of which only a hash is kept. A gateway that is running takes it at once.\n\n" + eventsHelp,
		Example: "  tidewater gateway token add alice --writes bill --as net/members/bank1",
		Args:    cobra.ExactArgs(1),
	}
	add.RunE = inFolder(a.addToken(add))
	cmd.AddCommand(add,
		&cobra.Command{Use: "list", Short: "Show the named tokens, and what each may do", Args: cobra.NoArgs, RunE: inFolder(a.listTokens)},
		&cobra.Command{Use: "remove NAME", Short: "End a token; a gateway that is running refuses it within a second", Args: cobra.ExactArgs(1), RunE: inFolder(a.removeToken)})
	return cmd
}

func (a *app) addToken(cmd *cobra.Command) func(*gateway.NamedTokens, []string) error {
	var token gateway.NamedToken
	limits := limitsFlags(cmd)
	cmd.Flags().StringVar(&token.Profile, "profile", "", "sign its writes with the key of the profile in this `folder` (default: the gateway's own)")
	cmd.Flags().BoolVar(&token.Governs, "governs", false, "let it use the governance key, at a gateway that has loaded that")
	for _, flag := range []string{"writes", "approves", "profile"} { // or it could lift its own key's limits
		cmd.MarkFlagsMutuallyExclusive("governs", flag)
	}
	return func(tokens *gateway.NamedTokens, args []string) (err error) {
		if token.Limits, err = limits(); err != nil {
			return err
		}
		if token.Name = args[0]; token.Profile != "" {
			if _, err = client.LoadProfileWith(token.Profile, client.Options{Timeout: a.timeout}); client.ResultOf(err) == client.NotNow {
				return err
			} else if err != nil {
				return wrongCall("--profile: %w", err)
			}
			if token.Profile, err = filepath.Abs(token.Profile); err != nil {
				return err
			}
		}
		secret, err := tokens.Add(token)
		if err != nil {
			return wrongCall("%w", err)
		}
		if all, _ := tokens.List(); len(all) <= 1 { // The log of writes begins with the first token.
			gateway.AwaitTokenRecheck()
		}
		return a.printf(map[string]string{"name": token.Name, "token": secret}, "%s", secret)
	}
}

func (a *app) listTokens(tokens *gateway.NamedTokens, _ []string) error {
	all, err := tokens.List()
	if err != nil {
		return wrongCall("%w", err)
	}
	return a.print(map[string]any{"tokens": all}, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tWRITES\tAPPROVES\tGOVERNS\tPROFILE")
		for _, token := range all {
			fmt.Fprintf(w, "%s\t%v\t%v\t%v\t%s\n", token.Name, token.Writes, token.Approves, token.Governs, token.Profile)
		}
	})
}

func (a *app) removeToken(tokens *gateway.NamedTokens, args []string) error {
	if err := tokens.Remove(args[0]); err != nil {
		return wrongCall("%w", err)
	}
	return a.printf(map[string]string{"name": args[0]}, "The token of %s is removed.", args[0])
}
