// Rollcall rehearses a DNSSEC root key rollover against millions of simulated resolvers.
package main

import (
	"os"

	"halvard.example/rollcall/internal/cli"
)

func main() {
	os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
}
