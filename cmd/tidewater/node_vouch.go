package main

import (
	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/node"
)

const vouchHelp = `Tell a stopped node a fact that it cannot find out by itself. 'tidewater status' says which one it needs, if any.

--for volumes   No volume is late, so the node is to go on with the folders that it finds. An empty or old one
                is then mended from the other nodes.
--for disk      The data folder is the one that the node last ran with. This is for a node whose platform counter
                is lost, or whose folder is of release 0.1.0. The node then votes by that folder.
--for counter   The platform counter is the one that the node last ran with, and not a restored copy. This is for
                a node whose data folder is empty or old. The node then votes by what the counter remembers.

The last two are needed only while too few other voters are sound to commit. If what you say there is false,
saved writes can be lost.`

// afterVouching says what each word does.
var afterVouching = map[node.Subject]string{
	node.ForVolumes: "The node will go on with the folders that it has now.",
	node.ForDisk:    "The node will trust the data folder that it has now.",
	node.ForCounter: "The node will vote only for a log that has all that its counter remembers.",
}

func (a *app) nodeVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch FOLDER",
		Short: "Vouch for a stopped node's volumes, data folder or platform counter",
		Long:  vouchHelp,
		Args:  cobra.ExactArgs(1),
	}
	subject := cmd.Flags().String("for", "", "`what` you vouch for: volumes, disk or counter")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		effect, known := afterVouching[node.Subject(*subject)]
		if !known {
			return wrongCall("say what you vouch for, with --for volumes, --for disk or --for counter; 'tidewater node vouch --help' explains each")
		}
		if err := node.Vouch(args[0], node.Subject(*subject)); err != nil {
			return err
		}
		return a.printf(map[string]string{"vouched_for": *subject}, "%s Start it.", effect)
	}
	return cmd
}
