// Command shardroot runs and uses a Shardroot registry.
package main

import (
	"os"

	"github.com/shardroot/shardroot/internal/app/cli"
	"github.com/shardroot/shardroot/internal/format/release"
)

func main() {
	// Every registry that this program can use reads the oldest format. A process with a folder goes on to that folder's.
	release.Use(release.Oldest)
	os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
