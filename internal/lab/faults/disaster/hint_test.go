package disaster

import (
	"bufio"
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestTheHintOfAFeedThatHasPrintedAVoidEvent(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r := &rig{Network: network, t: t, ctx: ctx}
	bank := localnettest.Client(t, network, "bank1")
	r.write(bank, "kept")
	export, _ := r.export(asItIs)
	r.write(bank, "dropped")

	var complaint strings.Builder
	feed := exec.CommandContext(ctx, localnettest.Binary(t), "feed", "--follow", "--as", r.Profile("bank1"))
	feed.Stderr = &complaint
	output, err := feed.StdoutPipe()
	r.must(errors.Join(err, feed.Start()))
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "dropped"); {
		if !lines.Scan() {
			t.Fatalf("the feed has ended early: %v", feed.Wait())
		}
	}
	r.destroy(r.Nodes()...)
	done, err := r.drill(ctx, export)
	r.must(err)
	r.must(r.Up(ctx))

	if err := feed.Wait(); !wayOn.MatchString(complaint.String()) {
		t.Errorf("the feed is not told what to undo (%v): %s", err, &complaint)
	}
	if strings.Contains(complaint.String(), "use --from ") {
		t.Errorf("the base has %d entries, and the feed says: %s", done.Plan.Base.Size, &complaint)
	}
}
