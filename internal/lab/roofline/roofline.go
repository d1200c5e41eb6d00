//go:build linux

// Package roofline measures what this machine can do, and derives from that the limits of a ledger with
// Tidewater's formats and protocol. It imports nothing of the product, so the limits do not move with its code.
package roofline

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// Scenario is the deployment and load that the limits are for.
type Scenario struct {
	Voters      int     `json:"voters"`
	Regions     int     `json:"regions"`
	Rate        float64 `json:"rate"`
	Rounds      float64 `json:"rounds"`
	Connections float64 `json:"connections"`
	NodeCores   float64 `json:"node_cores"`
	SharedCores float64 `json:"shared_cores"`
	Entries     float64 `json:"entries"`
	ColdShare   float64 `json:"cold_share"`
}

func (s Scenario) majority() int { return s.Voters/2 + 1 }

// Check refuses a scenario that the formulas do not hold for.
func (s Scenario) Check() error {
	switch {
	case s.Voters < 3 || s.Voters > 64:
		return errors.New("--voters must be from 3 to 64")
	case s.Regions < 1 || s.Regions > s.Voters:
		return errors.New("--regions must be from 1 to --voters")
	case !(min(s.Rate, s.Rounds, s.Connections, s.NodeCores, s.SharedCores, s.Entries) >= 1):
		return errors.New("--rate, --rounds, --connections, --node-cores, --shared-cores and --entries must be at least 1")
	case !(s.ColdShare >= 0 && s.ColdShare <= 1):
		return errors.New("--cold-share must be from 0 to 1")
	}
	return nil
}

// machine holds the primitives. Times are in seconds, and rates in bytes or operations a second.
type machine struct {
	cpu
	memory
	network
	syncs
	disk
}

// Measure takes about a minute of the whole machine, and 1 GB in dir.
func Measure(s Scenario, dir string) (Report, error) {
	if err := s.Check(); err != nil {
		return Report{}, err
	}
	began := time.Now()
	scratch, err := os.MkdirTemp(dir, "roofline-")
	if err != nil {
		return Report{}, err
	}
	defer os.RemoveAll(scratch)

	m := machine{cpu: measureCPU()}
	if m.memory, err = measureMemory(); err != nil {
		return Report{}, fmt.Errorf("measuring memory: %w", err)
	}
	if m.network, err = measureNetwork(); err != nil {
		return Report{}, fmt.Errorf("measuring loopback TCP: %w", err)
	}
	if m.syncs, err = measureSyncs(scratch, s); err != nil {
		return Report{}, fmt.Errorf("measuring syncs: %w", err)
	}
	if m.disk, err = measureDisk(scratch); err != nil {
		return Report{}, fmt.Errorf("measuring the disk: %w", err)
	}
	return newReport(s, m, time.Since(began)), nil
}
