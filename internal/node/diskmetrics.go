package node

import (
	"path"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/nodedir"
)

var (
	diskFreeBytes  = prometheus.NewDesc("tidewater_disk_free_bytes", "Space left on the volume that holds this part.", []string{"part"}, nil)
	diskFreeInodes = prometheus.NewDesc("tidewater_disk_free_inodes", "Files that can still be made on the volume that holds this part.", []string{"part"}, nil)
)

// collectDisks reports each folder that may have a volume of its own, since a node stops when any is full.
func collectDisks(out chan<- prometheus.Metric, home *nodedir.Node) {
	report := func(part, dir string) {
		var volume unix.Statfs_t
		if unix.Statfs(dir, &volume) != nil {
			return // the folder is not there yet
		}
		out <- prometheus.MustNewConstMetric(diskFreeBytes, prometheus.GaugeValue, freeBytes(&volume), part)
		if volume.Files > 0 { // some file systems have no such limit
			out <- prometheus.MustNewConstMetric(diskFreeInodes, prometheus.GaugeValue, float64(volume.Ffree), part)
		}
	}
	for _, part := range datadir.Parts() {
		report(path.Join("data", part), filepath.Join(home.DataDir, part))
	}
	report("platform", home.Settings.Platform)
}
