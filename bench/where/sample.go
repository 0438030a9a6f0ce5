package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"time"
)

const (
	sampleEvery = 20 * time.Millisecond
	// tick is the unit of processor time in /proc.
	tick = 10 * time.Millisecond
)

// A use divides processor time, in ticks.
type use [uses]float64

const (
	// computing is the node's own code, and kernel all else that is busy, which includes sending and any tunnel.
	computing = iota
	kernel
	disk
	// stolen is what a virtual machine's host gave to others.
	stolen
	idle
	uses
)

func (u *use) add(other use, share float64) {
	for i := range u {
		u[i] += share * other[i]
	}
}

func (u *use) total() (sum float64) {
	for _, ticks := range u {
		sum += ticks
	}
	return sum
}

// sample writes lines of the milliseconds and the use since the line before, until a process has ended.
func sample(w io.Writer, pid string) error {
	last, err := readUse(pid)
	if err != nil {
		return err
	}
	for written := int64(0); ; time.Sleep(sampleEvery) {
		now, err := readUse(pid)
		if err != nil {
			return nil //nolint:nilerr // The process has ended.
		}
		at, u := time.Now().UnixMilli(), now
		u.add(last, -1)
		if _, err := fmt.Fprintln(w, at-written, u[computing], u[kernel], u[disk], u[stolen], u[idle]); err != nil {
			return err
		}
		last, written = now, at
	}
}

func readUse(pid string) (use, error) {
	process, err := os.ReadFile("/proc/" + pid + "/stat")
	if err != nil {
		return use{}, err
	}
	machine, err := os.ReadFile("/proc/stat")
	if err != nil {
		return use{}, err
	}
	const userField = 11 // After the program's name.
	var own, user, nice, system, asleep, iowait, irq, softirq, steal float64
	fields := bytes.Fields(process[bytes.LastIndexByte(process, ')')+1:])
	if _, err := fmt.Sscan(string(fields[userField]), &own); err != nil {
		return use{}, err
	}
	_, err = fmt.Sscan(string(machine), new(string), &user, &nice, &system, &asleep, &iowait, &irq, &softirq, &steal)
	return use{own, user + nice + system + irq + softirq - own, iowait, steal, asleep}, err
}
