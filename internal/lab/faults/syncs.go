package faults

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/disk"
)

// refusalsIn returns where the disk of the node in a folder keeps its failed syncs.
func refusalsIn(nodeDir string) string { return filepath.Join(nodeDir, "failed-syncs") }

// refusedFiles are the endings of the files whose syncs fail, round by round. The empty one is every file.
var refusedFiles = []string{".base", "", ".draft", ".counter", ".log", "2.base", "1.base"}

var lossInLog = regexp.MustCompile(`(?m)^.*(panic|damage|mending the stores|disk_current=false).*$`)

// failedSyncs has the disks of all voters refuse writes, while the nodes are stopped and started again and again.
// Once the disks are sound and more is saved, the power fails, and takes what only the page caches had.
func failedSyncs(l *local, round int) {
	const starts = 3
	suffix, victims := refusedFiles[round%len(refusedFiles)], l.lineUp(false)
	refusing := faultKind{name: "failed-sync", strike: func(b blow) {
		b.each(func(b blow, name string) {
			folder := refusalsIn(b.NodeDir(name))
			b.must(disk.Refuse(folder, suffix))
			time.Sleep(b.hold)
			for range starts {
				b.must(errors.Join(b.Stop(name), b.launch(name)))
				await(5*time.Millisecond, func() bool { return b.listening(name) || !b.Running(name) })
			}
			b.must(errors.Join(b.Stop(name), b.Kill(name), disk.Accept(folder), b.launch(name)))
			b.revive(name)
		})
	}}
	l.aim(refusing, between(l.draw, 0, time.Second), victims)()
	if l.settle() {
		time.Sleep(between(l.draw, 100*time.Millisecond, time.Second))
		l.strike("power-loss", 0, victims...)
	}
	// A node that has lost something may get it back from a luckier peer, and no client would know.
	l.settle()
	for _, name := range victims {
		text, err := os.ReadFile(l.LogPath(name))
		if l.must(err); lossInLog.Match(text) {
			l.Incident("%s has crashed, or lost what it had synced: %s", name, lossInLog.Find(text))
		}
	}
}
