package disaster

import (
	"bufio"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestTheHintOfAFeedThatHasPrintedAVoidEvent(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	r := newIdleRig(t, network)
	bank := localnettest.Client(t, network, "bank1")
	r.write(bank, "kept")
	export, _ := r.export(asItIs)
	r.write(bank, "dropped")

	var complaint strings.Builder
	feed := exec.CommandContext(r.ctx, localnettest.Binary(t), "feed", "--follow", "--as", r.Profile("bank1"))
	feed.Stderr = &complaint
	output, err := feed.StdoutPipe()
	r.must(errors.Join(err, feed.Start()))
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "dropped"); {
		if !lines.Scan() {
			t.Fatalf("the feed has ended early: %v", feed.Wait())
		}
	}
	r.destroy(r.Nodes()...)
	done, err := r.drill(r.ctx, export)
	r.must(err)
	r.must(r.Up(r.ctx))

	if err := feed.Wait(); !wayOn.MatchString(complaint.String()) {
		t.Errorf("the feed is not told what to undo (%v): %s", err, &complaint)
	}
	if strings.Contains(complaint.String(), "use --from ") {
		t.Errorf("the base has %d entries, and the feed says: %s", done.Plan.Base.Size, &complaint)
	}
}
