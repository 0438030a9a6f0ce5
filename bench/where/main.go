// Where shows where a rehearsal's time goes on many Linux machines, whose clocks must agree.
//
// Give each node a machine and --log-level debug, and run "where sample PID" beside it. Then collect a folder for
// each machine, named as its node is, with the node's "log" and those "samples":
//
//	go run ./bench/where table RUN FOLDER...   # a row for each round and play of a rehearsal, and each gap
//	go run ./bench/where sweep NAME FOLDER...  # one row for all runs whose names begin so
//
// A row says when half of the phase's workers had finished, when nine in ten had, and when the last had. For a play
// those are sums over its exchanges. It divides the workers' processor time up to the second of those moments, and
// sets the last tenth of the workers beside the others.
package main

import (
	"errors"
	"fmt"
	"os"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "where:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 2 && args[0] == "sample" {
		return sample(os.Stdout, args[1])
	}
	if len(args) < 3 || args[0] != "table" && args[0] != "sweep" {
		return errors.New("give sample PID, or else table RUN or sweep NAME and the machines' folders")
	}
	all, err := readMachines(args[2:])
	if err != nil {
		return err
	}
	phases := all.rehearsal(args[1])
	if args[0] == "sweep" {
		phases = all.sweep(args[1])
	}
	if len(phases) == 0 {
		return fmt.Errorf("the logs have no run %q", args[1])
	}
	printTable(os.Stdout, phases)
	return nil
}
