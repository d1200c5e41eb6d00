package installed

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

func TestJudge(t *testing.T) {
	at := func(size uint64) merkle.Prefix { return merkle.Prefix{Size: size, Root: merkle.Hash{byte(size)}} }
	recovered := func(e Era, certified, size uint64) Era {
		return e.Then(merkle.Hash{byte(size)}, entry.Base{Size: size, Checkpoints: []merkle.Prefix{at(certified), at(size)}})
	}
	first := recovered(nil, 10, 20)
	second, longer, shorter := recovered(first, 50, 50), recovered(nil, 70, 70), recovered(nil, 5, 5)
	for name, c := range map[string]struct {
		now Era
		Place
		standing receipt.Standing
		kept     uint64
	}{
		"in the present era":             {first, Place{Era: first, Size: 99}, receipt.Stands, 99},
		"certified":                      {first, Place{Size: 10}, receipt.Stands, 10},
		"in the tail, with no root":      {first, Place{Size: 11}, receipt.CannotTell, 10},
		"in the tail, with its root":     {first, Place{Size: 15, Seen: at(20)}, receipt.Stands, 15},
		"in the tail, with another root": {first, Place{Size: 15, Seen: merkle.Prefix{Size: 20}}, receipt.CannotTell, 10},
		"past the base":                  {first, Place{Size: 21}, receipt.IsVoid, 10},
		"past an order that it skipped":  {second, Place{Size: 30}, receipt.IsVoid, 10},
		"between two orders":             {second, Place{Era: first, Size: 30}, receipt.Stands, 30},
		"after a replaced order":         {longer, Place{Era: first, Size: 21}, receipt.IsVoid, 10},
		"in a replaced order's tail":     {longer, Place{Era: first, Size: 20}, receipt.CannotTell, 10},
		"before a replaced order":        {longer, Place{Era: first, Size: 9}, receipt.Stands, 9},
		"past a shorter replacement":     {shorter, Place{Era: first, Size: 9}, receipt.IsVoid, 5},
		"after an unknown order":         {first, Place{Era: second, Size: 60}, receipt.CannotTell, 50},
	} {
		if standing, kept := c.now.Judge(c.Place); standing != c.standing || kept != c.kept {
			t.Errorf("%s: %v, with %d kept", name, standing, kept)
		}
	}
}
