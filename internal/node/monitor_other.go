//go:build !linux

package node

import "tidewater.example/tidewater/internal/wake"

const nappingThreads = 0

func calmMonitor(wake.Signal) {}

func widenDescriptorTable() {}
