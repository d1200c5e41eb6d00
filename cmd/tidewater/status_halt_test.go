package main

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/protocol"
)

func TestAHaltNamesWhatIsMissingOnWhichNode(t *testing.T) {
	for want, befall := range map[string]func(nodes []client.NodeStatus){
		"Only 1 of the 4 voters can count, which is too few. Out of reach: n1. Without their platform counters: n2. Without their last data: n3.": func(nodes []client.NodeStatus) {
			nodes[0].Up = false
			nodes[1].Causes.Add(protocol.CauseLostCounter, "its counter is new")
			nodes[2].Causes.Add(protocol.CauseOldDisk, "its disk is old")
		},
		"n1, n2: signed by \"a, b\".\nn3, n4: signed by \"a, b, c\".": func(nodes []client.NodeStatus) {
			nodes[2].OrderSigners, nodes[3].OrderSigners = []string{"a", "b", "c"}, []string{"a", "b", "c"}
		},
	} {
		status := &client.Status{}
		for i := range 4 {
			account := client.Account{Name: fmt.Sprint("n", i+1), Role: "voter", OrderSigners: []string{"a", "b"}}
			status.Nodes = append(status.Nodes, client.NodeStatus{Account: account, Up: true})
		}
		if text := describeHalt(status); text != "" {
			t.Errorf("an election is called a halt: %s", text)
		}
		if befall(status.Nodes); !strings.Contains(describeHalt(status), want) {
			t.Errorf("got %q, want %q in it", describeHalt(status), want)
		}
	}
}

func TestAChangeThatNeedsWipedJoinersSaysHowToEndTheHalt(t *testing.T) {
	status := &client.Status{}
	for i, role := range []string{"voter", "voter", "voter", "voter", "joiner", "joiner"} {
		account := client.Account{Name: fmt.Sprint("n", i+1), Role: role, Confirmed: role == "voter"}
		status.Nodes = append(status.Nodes, client.NodeStatus{Account: account, Up: true})
	}
	if text := describeHalt(status); text != "" {
		t.Errorf("an election before the transition is called a halt: %s", text)
	}
	status.Nodes[0].Sets = [][]string{{"n1", "n2", "n3", "n4"}, {"n1", "n2", "n5", "n6"}}
	if text := describeHalt(status); !strings.Contains(text, "n5, n6") || !strings.Contains(text, "--for counter") {
		t.Errorf("the halt is described as %q", text)
	}
	if status.Nodes[4].Confirmed = true; describeHalt(status) != "" {
		t.Errorf("both sets have a majority, and it says: %s", describeHalt(status))
	}
}
