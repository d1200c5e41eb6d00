package state

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"tidewater.example/tidewater/entry"
)

func TestADryRunJudgesAsTheLeaderDoesAndBearsOutEveryEarlierRefusal(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newChain(t, nil)
		var ended []*entry.Request
		for range 12 {
			drawn := c.randomRequest(random)
			for _, body := range drawn.Bodies {
				c.settle(false)
				request, view := c.people.Request(drawn.Member, never, must(entry.ParseWrite(body))), c.View()
				dry := must(view.DryRun().Judge(request, 0))
				view.Release()
				led := c.build(c.PrepareRequest(request))[0]
				if led.IsNew() && (dry.Earlier || dry.Denial.Final) || !led.IsNew() && !reflect.DeepEqual(dry, led) {
					t.Fatalf("the leader finds %+v, and a dry run %+v", led, dry)
				}
				if !led.isOpen() {
					ended = append(ended, request)
				}
			}
		}
		c.settle(false)
		view := c.View()
		defer view.Release()
		run := view.DryRun()
		for _, request := range ended {
			if found := must(run.Judge(request, 0)); !found.Earlier && !found.Denial.Final {
				t.Errorf("a write that was saved or refused is now open: %v", found.Denial)
			}
		}
	})
}
