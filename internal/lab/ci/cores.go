package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// allowedCores returns the cores on which this process may run.
func allowedCores() (cores []int, err error) {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		return nil, err
	}
	_, list, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	list, _, _ = strings.Cut(list, "\n")
	for _, span := range regexp.MustCompile(`(\d+)(?:-(\d+))?`).FindAllStringSubmatch(list, -1) {
		first, _ := strconv.Atoi(span[1])
		last, _ := strconv.Atoi(span[2]) // 0 if it is absent
		for core := first; core <= max(first, last); core++ {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// usage is how long some cores have worked, and how long the host has kept them from working.
type usage struct{ busy, stolen time.Duration }

func (u usage) since(before usage) usage {
	return usage{u.busy - before.busy, u.stolen - before.stolen}
}

// stolenPercent is the share of the time in which the cores had work.
func (u usage) stolenPercent() int { return int(100 * u.stolen / max(1, u.busy+u.stolen)) }

func usageOf(cores []int) (u usage) {
	const tick = 10 * time.Millisecond
	stat, _ := os.ReadFile("/proc/stat") // The figures only inform.
	for line := range strings.Lines(string(stat)) {
		var core int
		var user, nice, system, idle, disk, irq, softIRQ, stolen int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &disk, &irq, &softIRQ, &stolen)
		if err == nil && slices.Contains(cores, core) {
			u.busy += time.Duration(user+nice+system+irq+softIRQ) * tick
			u.stolen += time.Duration(stolen) * tick
		}
	}
	return u
}
