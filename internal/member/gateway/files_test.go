package gateway

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/receipt"
)

func sample(name string) object {
	return file(string(mustEncode(os.ReadFile("../../../samples/" + name))))
}

func (w *world) swiftMessages(t *testing.T) {
	const id = "bank3/LC-2027-0042"
	bank, mt700 := w.as("bank3"), sample("mt700.txt")
	for name, c := range map[string]struct{ value, field string }{"number": {"A", "field 20"}, "expiry": {"2049-01-01", "field 31D"}, "tolerance": {"0", "field 39A"}} {
		bank.send(t, "/v1/credits/issue", object{"file": mt700, "beneficiary": "shipper2", name: c.value}).is(t, 400, "refused", "malformed", c.field)
	}
	bank.send(t, "/v1/credits/issue", object{"file": file("terms"), "beneficiary": "shipper2", "number": "A"}).is(t, 400, "refused", "malformed", "expiry must be given")
	expect(t, w.twice(t, "bank3", "/v1/credits/issue", object{"file": mt700, "beneficiary": "shipper2"}), object{"id": id})

	amendment := at(id, 1, object{"file": sample("mt707.txt")})
	bank.send(t, "/v1/credits/amend", amendment).is(t, 400, "refused", "malformed", "original amount must be given")
	amendment["original_from"] = mt700
	inYen := at(id, 1, object{"file": file(":20:LC-2027-0042\n:21:NONREF\n:26E:1\n:32B:JPY14823,\n"), "original_from": mt700})
	bank.send(t, "/v1/credits/amend", inYen).is(t, 400, "refused", "malformed", "is in JPY")
	inPercent := at(id, 1, object{"file": sample("mt707.txt"), "percent": "14923"})
	bank.send(t, "/v1/credits/amend", inPercent).is(t, 400, "refused", "malformed", "a percentage cannot be checked")
	half := object{"id": id, "amount": "74115", "original_from": mt700}
	drawing := w.as("shipper2").ok(t, "/v1/credits/present", half, keyHeader, "half")["drawing"]
	w.twice(t, "bank3", "/v1/credits/amend", amendment)
	w.as("shipper2").ok(t, "/v1/credits/accept", at(id, 2))
	again := at(id, 3, object{"file": sample("mt707.txt"), "original_from": mt700, "amount": "177876", "tolerance": "5"})
	bank.send(t, "/v1/credits/amend", again).is(t, 400, "refused", "malformed", "has already amended")
	expect(t, w.as("shipper2").ok(t, "/v1/credits/present", half, keyHeader, "half"), object{"drawing": drawing})
	w.as("shipper2").send(t, "/v1/credits/present", half, keyHeader, "other half").is(t, 400, "refused", "wrong-document", "has had an amendment")
	bank.send(t, "/v1/credits/honour", object{"id": id, "drawing": drawing, "original_from": mt700}, keyHeader, "no amount").is(t, 400, "refused", "malformed", "give either")
	bank.ok(t, "/v1/credits/honour", object{"id": id, "drawing": drawing, "amount": "74115", "original_from": mt700}, keyHeader, "half")
	expect(t, bank.ok(t, "/v1/credits/show?id="+id, nil), object{"cap": 1_155_000_000, "drawn": 500_000_000})
}

func (w *world) severalFiles(t *testing.T) {
	const id = "bank3/SEVERAL"
	g, scan := w.as("shipper2"), strings.Repeat("scan", maxBody)
	w.as("bank3").ok(t, "/v1/credits/issue", object{"file": file("terms"), "number": "SEVERAL", "beneficiary": "shipper2", "expiry": "2099-04-30"})
	for key, first := range map[string]string{"small": "invoice", "large": scan} {
		files := []object{file(first), {"json": object{"packing": nil}}, file("origin")}
		saved := w.twice(t, "shipper2", "/v1/credits/present", object{"id": id, "percent": "1", "files": files}, keyHeader, key)
		slices.Reverse(files)
		expect(t, g.ok(t, "/v1/proofs/salted", object{"position": saved["position"], "files": files}), object{"salt": saved["receipt"].(object)["salt"]})
		r, err := receipt.Parse([]byte(jsonText(saved["receipt"])))
		check(t, err)
		proved, err := receipt.Verify(r, g.Client.Genesis().ID())
		check(t, err)
		for _, text := range []string{first, `{"packing": null}`, "origin"} {
			alone, err := document.Parse([]byte(text))
			check(t, err)
			check(t, alone.Verify(proved.Write, r.Salt))
		}
		for detail, more := range map[string]object{
			`either "file" or "files"`: {"file": file("a"), "files": files},
			"the same document":        {"files": append(files[:3:3], file("origin"))},
			`"files/3" is null`:        {"files": append(files[:3:3], nil)},
			`"files/3": the file`:      {"files": append(files[:3:3], object{"base64": []byte("{"), "name": "a.json"})},
			"at most 100":              {"files": append(slices.Repeat(files[:1], 100), file(first))},
		} {
			more["id"], more["percent"] = id, "1"
			g.send(t, "/v1/credits/present", more, keyHeader, "bad").is(t, 400, "refused", "malformed", detail)
		}
	}
	half := func(last string) object { return file("[" + strings.Repeat("0,", maxValues/2) + last + "]") }
	g.send(t, "/v1/credits/present", object{"id": id, "percent": "1", "files": []object{half("1"), half("2")}}, keyHeader, "bad").is(t, 413, "refused", "too-large", "values")
	g.send(t, "/v1/proofs/salted", object{"position": 1}).is(t, 400, "refused", "malformed", `"file" is missing`)
}
