package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/receipt"
)

// titleVectors is dossier/testdata/verdicts.json, which the verifier page plays too.
type titleVectors struct {
	Verdicts []titleVerdict
	Bills    []struct {
		Name, Verdict, Lock, LockInHistory string
		Steps                              []string
	}
	Demands []titleDemand
}

type titleVerdict struct {
	Verdict, Lock string
	Exit          int
}

type titleDemand struct {
	Name, Bill, Ref, Verdict string
	Minutes                  int
	Evidence                 []string
}

const needsBill = "needs-bill"

func titleVectorsOf(number string) (v titleVectors) {
	text := string(must(os.ReadFile("../../../dossier/testdata/verdicts.json")))
	must(0, json.Unmarshal([]byte(strings.NewReplacer("BILL", "shipper1/"+number, "NUMBER", number, "FILE", "file.json").Replace(text)), &v))
	return v
}

func TestEveryInterfaceGivesOneVerdictOnATitle(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	d := newDesk(t)
	d.write("file.json", `{"goods": "sand"}`)
	trust, post := d.client("bank5").Order(), d.gateway("bank5")
	for i := range titleVectorsOf("").Bills {
		number := fmt.Sprint("V", i)
		vectors := titleVectorsOf(number)
		bill := vectors.Bills[i]
		d.makeEvidence(number, bill.Steps)
		for _, demand := range vectors.Demands {
			want := vectors.Verdicts[slices.IndexFunc(vectors.Verdicts, func(v titleVerdict) bool { return v.Verdict == bill.Verdict || v.Verdict == demand.Verdict })]
			for _, kind := range demand.Evidence {
				if want.Lock = bill.Lock; want.Verdict == needsBill {
					want.Lock = ""
				} else if kind == "history" {
					want.Lock += bill.LockInHistory
				}
				d.commandGives("verify "+number+kind+demand.flags(), want)
				d.equal(fmt.Sprintf("the SDK's verdict on the %s of a bill that is %s, for %s", kind, bill.Name, demand.Name), demand.judge(trust, []byte(d.read(number+kind))), want.Verdict+want.Lock)
			}
			if want.Lock = bill.Lock; demand.Verdict == string(dossier.GoodTitle) || demand.Verdict == string(dossier.OtherBill) { // A read is always fresh.
				d.commandGives("bill show "+demand.Bill+" --file file.json --proof "+number, want)
				checked := post("/v1/bills/check", "", map[string]any{"id": demand.Bill, "file": map[string]any{"base64": []byte(d.read(number + "history"))}})
				if !strings.Contains(checked.text, fmt.Sprintf("Verdict:%s Lock:%s ", want.Verdict, want.Lock)) {
					t.Errorf("of a bill that is %s, for %s, the gateway says %s", bill.Name, demand.Name, checked.text)
				}
			}
		}
	}
}

func (d *desk) makeEvidence(number string, steps []string) {
	script := "shipper1 0 bill issue --file file.json --number NUMBER --blank --holder bank1 --receipt NUMBER\n"
	for _, step := range steps {
		script += strings.Replace(step, " ", " 0 ", 1) + "\n"
	}
	d.script(strings.ReplaceAll(script+"bank1 0 bill certify shipper1/NUMBER --ref NUMBER --receipt NUMBERcertification", "NUMBER", number))
	pack := "tidewater bill dossier --file file.json --proof NUMBER --out NUMBER" // which exits 1 for a bill that is not live
	d.shell("bank1", strings.ReplaceAll(pack+"history; "+pack+"dossier --ref NUMBER; ls NUMBERhistory NUMBERdossier", "NUMBER", number), 0)
}

func (d *desk) commandGives(arguments string, want titleVerdict) {
	d.Helper()
	got := struct {
		titleVerdict
		Valid bool
	}{titleVerdict{Verdict: needsBill, Exit: want.Exit}, want.Exit == 0}
	must(0, json.Unmarshal([]byte(d.shell("bank5", "tidewater --json "+arguments, want.Exit)), &got))
	d.equal(arguments, got.titleVerdict, want)
	d.equal(arguments+": valid", got.Valid, want.Exit == 0)
}

func (q titleDemand) flags() (flags string) {
	for flag, value := range map[string]string{"bill": q.Bill, "ref": q.Ref} {
		if value != "" {
			flags += " --" + flag + " " + value
		}
	}
	if q.Minutes > 0 {
		flags += fmt.Sprint(" --max-age ", time.Duration(q.Minutes)*time.Minute)
	}
	return flags
}

// judge returns the SDK's verdict on a file, and its lock.
func (q titleDemand) judge(trust *receipt.Trust, file []byte) string {
	demand := dossier.Demand{Bill: q.Bill, Freshness: dossier.Freshness{Ref: q.Ref, MaxAge: time.Duration(q.Minutes) * time.Minute, Now: entry.TimeOf(time.Now())}}
	var finding *dossier.Finding
	var err error
	if dossier.Is(file) {
		finding, err = must(dossier.Parse(file)).Verify(trust.Verify, demand)
	} else {
		finding, err = dossier.VerifyCertification(must(trust.Verify(must(receipt.Parse(file)))), demand)
	}
	if errors.Is(err, dossier.ErrNoBill) {
		return needsBill
	} else if finding == nil || (err == nil) != (finding.Verdict == dossier.GoodTitle) {
		return fmt.Sprint(finding, err)
	}
	return string(finding.Verdict) + finding.Lock
}
