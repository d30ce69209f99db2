// Command shardroot runs and uses a Shardroot registry.
package main

import (
	"os"

	"github.com/shardroot/shardroot/internal/app/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) }
