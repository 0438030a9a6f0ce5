// Write puts one of the benchmark's workloads into a folder, as plan.yaml and population.yaml.
// Run it from the repository's root:
//
//	go run ./bench/write [flags] NAME FOLDER
//
// The name is that of an example, a case or a variation, or "random-" and a seed.
package main

import (
	"flag"
	"log"

	"halvard.example/rollcall/bench/workload"
)

func main() {
	log.SetFlags(0)
	scale := flag.Float64("scale", 1, "multiply counts and capacities by this")
	flag.Parse()
	if flag.NArg() != 2 {
		log.Fatal("usage: write [flags] NAME FOLDER")
	}
	w, err := workload.Named(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	if err := w.Scaled(*scale).Write(flag.Arg(1)); err != nil {
		log.Fatal(err)
	}
}
