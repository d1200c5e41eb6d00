package main

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/peer"
)

func (a *app) nodeShunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shun NAME",
		Short: "Cut your node off from another, such as a leader that censors writes",
		Long: `Have your node close its links to another node, and make no new ones. A running node follows within a second.

Once a majority of the voters shuns the leader, they elect another, and the members can vote to retire it. Until then,
a node that shuns its leader takes no part in commit. The setting stays in node.json until you give --undo.`,
		Example: "  tidewater node shun n3 --node /var/lib/tidewater/n1",
		Args:    cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("node", "", "your own node's `folder`")
	undo := cmd.Flags().Bool("undo", false, "link to it again")
	require(cmd, "node")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		name := args[0]
		home, err := nodedir.Load(*dir)
		if err != nil {
			return unreadableIsWrongCall(err)
		}
		if err := checkShunnable(home, name); err != nil {
			return err
		}
		shunned := []string{}
		if err := nodedir.EditSettings(*dir, func(s *nodedir.Settings) {
			if s.Shun = slices.DeleteFunc(s.Shun, func(other string) bool { return other == name }); !*undo {
				s.Shun = append(s.Shun, name)
			}
			shunned = append(shunned, s.Shun...)
		}); err != nil {
			return err
		}
		result := map[string]any{"node": home.Settings.Name, "shunned": shunned}
		if *undo {
			return a.printf(result, "%s no longer shuns %s.", home.Settings.Name, name)
		}
		return a.printf(result, "%s shuns %s. If that is the leader, a majority of the voters must do the same to replace it.", home.Settings.Name, name)
	}
	return cmd
}

// checkShunnable refuses a mistyped name, which would otherwise leave the operator believing that the node is cut off.
func checkShunnable(home *nodedir.Node, name string) error {
	if name == home.Settings.Name {
		return wrongCall("%s cannot shun itself; stop it instead", name)
	}
	register, err := peer.OpenRegister(home.Genesis, home.DirectoryPath(), slog.Default())
	if err != nil {
		return fmt.Errorf("reading which nodes %s knows: %w", home.Settings.Name, err)
	}
	if _, listed := register.Directory().Node(name); !listed && !slices.Contains(home.Settings.Shun, name) {
		return wrongCall("%s knows no node %.40q; 'tidewater status' lists the nodes", home.Settings.Name, name)
	}
	return nil
}
