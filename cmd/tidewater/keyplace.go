package main

import (
	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/hsm"
)

// placeFlag adds a flag that says where a new key is made. The result gives nil if the flag was left out. It is read only once the
// command runs, since pflag's errors repeat a flag's value, in which someone may have put a PIN.
func placeFlag(cmd *cobra.Command, name, keys, otherwise string) func() (*client.KeyPlace, error) {
	text := cmd.Flags().String(name, "", "keep "+keys+" in the HSM with this `URI`, such as 'pkcs11:token=LABEL?module-path=/PATH/MODULE.so', or in a file if it is 'none' (default: "+otherwise+")")
	return func() (*client.KeyPlace, error) {
		switch *text {
		case "":
			return nil, nil
		case "none":
			return &client.KeyPlace{}, nil
		}
		uri, err := hsm.ParseURI(*text)
		if err != nil {
			return nil, wrongCall("--%s: %w", name, err)
		}
		return &client.KeyPlace{HSM: uri}, nil
	}
}
