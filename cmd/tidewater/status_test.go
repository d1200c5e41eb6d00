package main

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
)

func TestStatusMakesNoFactOfSilence(t *testing.T) {
	silent := client.NodeStatus{Account: client.Account{Name: "n1", Role: "voter"}, Unheard: true, Trouble: "no answer"}
	status := &client.Status{Nodes: []client.NodeStatus{silent}, Weakness: "no voter in reach can tell", ProtectionUnknown: true}
	var text strings.Builder
	writeStatus(&text, status)
	for _, want := range []string{"It is not known whether", "cannot be counted", "may still run"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &text)
		}
	}
}
