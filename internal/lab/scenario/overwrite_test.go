package scenario

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

// No node can give a salt back, so no command may write over the only file that holds one.
func TestNoCommandLosesASalt(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for _, name := range []string{"a", "b", "amended"} {
		d.write(name+".txt", "the bill "+name)
	}
	first := d.json("shipper1", "bill issue --file a.txt --number A --blank --holder bank1 --receipt r.json", 0)

	spoilt := strings.Replace(d.read("r.json"), `"entry"`, "\"ent\nry\"", 1)
	d.write("spoilt.json", spoilt)
	d.script(fmt.Sprintf(`
		bank1 2 receipt %d --receipt spoilt.json => would be lost
		bank1 2 record put k v --receipt spoilt.json => would be lost
		bank1 2 consistency r.json r.json --out spoilt.json => would be lost
		shipper1 0 bill issue --file b.txt --number B --blank --holder bank1 --receipt r.json => is kept as r.at-%[1]d.json
		bank1 0 bill show --file a.txt --proof r.at-%[1]d.json
		bank1 0 record put k v
		bank1 2 record get k --out r.json => would be lost
		bank1 0 bill show --file b.txt --proof r.json`, first.Position))
	if d.read("spoilt.json") != spoilt {
		t.Error("a receipt that does not parse was replaced")
	}

	d.write("voyage.jsonl", `{"file": "a.txt", "number": "V", "blank": true}`)
	d.script(`
		shipper1 0 bill issue --from voyage.jsonl --holder bank1 --receipts receipts
		bank1 0 bill surrender shipper1/V --for amendment
		shipper1 0 bill accept shipper1/V
		shipper1 0 bill issue --file amended.txt --number V --blank --holder bank1 --receipt receipts/V.json
		shipper1 0 bill issue --from voyage.jsonl --holder bank1 --receipts receipts => void since
		bank1 0 bill show --file amended.txt --proof receipts/V.json`)
	void := must(filepath.Glob(d.path("receipts/V.at-*.json")))
	if len(void) != 1 {
		t.Fatalf("the void issue's receipts are %v", void)
	}
	d.shell("bank1", "tidewater verify --file a.txt "+void[0], 0)
}

func TestAnOutputThatIsAppendedToKeepsWhatItHeld(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.script("bank1 0 record put k v")
	d.write("log", "earlier\n")
	if err := d.command("bank1", "tidewater record get k --out /dev/stdout >>log").Run(); err == nil || d.read("log") != "earlier\n" {
		t.Errorf("got %v, and the log holds %q", err, d.read("log"))
	}

	// A full disk or a kill has left a part of an event. The cursor is before it.
	d.write("events", `{"position":2,"descripti`)
	d.shell("bank1", "tidewater feed --cursor cursor >>events && tidewater feed --cursor cursor >>events", 0)
	if lines := strings.Split(d.read("events"), "\n"); len(lines) != 3 || !strings.Contains(lines[1], "bank1") {
		t.Errorf("the feed left %q", lines)
	}
}

func TestAHandlerGetsWholeLinesThoughTheFeedIsKilled(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.write("value", strings.Repeat("x", 60_000))
	for range 4 { // more than a pipe holds
		d.script("bank1 0 record put k --value-file value")
	}
	d.shell("bank1", `tidewater feed --exec 'kill -9 $PPID; cat >events' | cat`, 0) // the pipe ends when the handler has
	if events := d.read("events"); !strings.HasSuffix(events, "}\n") {
		t.Errorf("the handler got %d bytes, which end in mid-line", len(events))
	}
}

func TestABulkIssueKeepsItsReceiptsWithFewOpenFiles(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.writeVoyage("voyage.jsonl", 1500)
	d.shell("shipper1", "ulimit -n 128; tidewater bill issue --from voyage.jsonl --holder bank1 --receipts receipts", 0)
}

func TestAPrintedRepeatSavesTheBytesThatWereGivenOrNothing(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	const value = "{\n\t\"rate\": 7 \x1b'\x81%s\\\n}\n"
	d.write("value", value)
	d.write("bill", "the bill")
	d.write("action.json", d.shell("bank1", "tidewater propose code --add 9.1 --supports 9 --dry-run --json", 0))
	repeatOf := func(line string) string {
		var failed answer
		output := d.shell("bank1", line+" --json --timeout 1ns", 3)
		if err := json.Unmarshal([]byte(output), &failed); err != nil {
			t.Fatal(err)
		}
		return strings.Replace(failed.Repeat, "--timeout 1ns", "", 1)
	}
	inSh := func(line string, status int) {
		t.Helper()
		d.write("repeat.sh", line)
		d.shell("bank1", "sh repeat.sh </dev/null", status)
	}

	inSh(repeatOf(`tidewater record put argument "$(cat value)"$'\n'`), 0)
	piped := repeatOf("cat value | tidewater record put piped --value-file /dev/stdin")
	inSh(piped, 2)
	inSh("cat value | "+piped, 0)
	for _, key := range []string{"argument", "piped"} {
		if got := d.shell("bank1", "tidewater record get "+key, 0); got != value {
			t.Errorf("the record %s is %q", key, got)
		}
	}

	d.write("bills", `{"number": "B1", "blank": true, "document": {"goods": "the coffee"}}`)
	for file, repeat := range map[string]string{
		"bills":       d.shell("shipper1", "tidewater bill issue --from bills --holder bank2 2>&1 >/dev/full | tail -n 1", 0),
		"bill":        repeatOf("tidewater bill issue --file bill --number A1 --blank --holder bank2 --as " + d.Profile("shipper1")),
		"action.json": d.shell("bank1", "tidewater propose file action.json 2>&1 >/dev/full | tail -n 1", 0),
	} {
		given := d.read(file)
		d.write(file, strings.NewReplacer("9.1", "9.2", "the", "another").Replace(given))
		inSh(repeat, 2)
		d.write(file, given)
		inSh(repeat, 0)
	}
}

// The cursor must not pass events that are in a list with no end, which no reader can parse.
func TestAListThatIsCutShortMovesNoCursor(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.write("value", strings.Repeat("x", 60_000))
	for range 40 { // more than one span
		d.script("bank1 0 record put k --value-file value")
	}
	whole := d.shell("bank1", "tidewater feed --json", 0)
	limit := (len(whole) - 1) / 1024 // of ulimit's blocks, so that the disk fills near the end
	d.shell("bank1", fmt.Sprintf("trap '' XFSZ; ulimit -f %d; tidewater feed --json --cursor cursor >events", limit), 3)
	if again := d.shell("bank1", "tidewater feed --json --cursor cursor >events; cat events", 0); strings.Count(again, `"position"`) != strings.Count(whole, `"position"`) {
		t.Errorf("the second run lists %d events of 40", strings.Count(again, `"position"`))
	}
	if last := d.shell("bank1", "tidewater feed --json --cursor cursor", 0); strings.Contains(last, `"position"`) {
		t.Error("a whole list has not moved the cursor")
	}
}
