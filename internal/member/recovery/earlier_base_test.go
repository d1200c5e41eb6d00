package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/member/recovery"
)

func TestAPlanThatLacksWhatAnEarlierOneKeptIsObjectedTo(t *testing.T) {
	h := newHistory(t, 30, cargo)
	planAt := func(last int, voters []string, prepare func(*recovery.Inputs)) (*recovery.Plan, []byte) {
		d, dir := h.inputs(voters), newPath(t)
		prepare(d)
		check(t, d.OpenPool(t.Context(), h.export(newPath(t), last)), "")
		defer d.Pool.Close()
		return must(d.Save(t.Context(), dir)), must(os.ReadFile(filepath.Join(dir, recovery.BaseFile)))
	}
	first, _ := planAt(20, newVoters, func(*recovery.Inputs) {})
	hasInstalled, hasSigned := h.signer(), h.signer()
	in := h.installation(first, owners, hasInstalled.Profile.Dir)
	must(in.Run(t.Context()))
	must(hasSigned.Sign(first))

	for planner, prepare := range map[string]func(*recovery.Inputs){
		"has the order":  func(d *recovery.Inputs) { d.Trust = in.Trust },
		"names its plan": func(d *recovery.Inputs) { d.Earlier = []*recovery.Plan{first} },
	} {
		for last, lacks := range map[int]bool{5: true, 20: false} {
			plan, base := planAt(last, otherVoters, prepare)
			told := map[string][]recovery.Objection{"the planner": plan.Objections()}
			plan.Losses = nil // A signer does not rely on those.
			told["one that has installed it"] = must(h.review(hasInstalled, plan, base))
			told["one that has signed it"] = must(h.review(hasSigned, plan, base))
			for who, objections := range told {
				if strings.Contains(fmt.Sprint(objections), "entries were committed, and the base lacks") != lacks || hasRisk(objections, recovery.RiskLoss) != lacks {
					t.Errorf("an order kept write 20, and a planner that %s keeps write %d: %s is told %v", planner, last, who, objections)
				}
			}
		}
	}
}
