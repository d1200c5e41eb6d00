package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/version"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show this build's code version, and the newest version of apply that it supports",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			commit := builtFrom()
			return a.printf(
				map[string]any{"code": version.Code, "supports": governance.MaxApplyVersion, "commit": commit, "go": runtime.Version()},
				"tidewater %s, which supports apply %d (commit %s, %s)", version.Code, governance.MaxApplyVersion, commit, runtime.Version())
		},
	}
}

// builtFrom names the commit that Go recorded in this binary.
func builtFrom() string {
	commit, changes := "unknown", ""
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = setting.Value
			case setting.Key == "vcs.modified" && setting.Value == "true":
				changes = "+changes"
			}
		}
	}
	return commit + changes
}

// addVersionFlag makes 'tidewater --version' the command 'version'. Cobra's own flag would ignore --json.
func (a *app) addVersionFlag(root *cobra.Command) {
	asked := root.Flags().Bool("version", false, "show this build's version, and exit")
	root.RunE = func(cmd *cobra.Command, args []string) error {
		if *asked {
			return a.versionCommand().RunE(cmd, args)
		}
		return cmd.Help()
	}
}
