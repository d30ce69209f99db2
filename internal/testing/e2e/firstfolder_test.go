package e2e

import (
	"os"
	"testing"
)

func TestANodeReturnsFromItsFirstFolderAfterEverySealerWasReplaced(t *testing.T) {
	t.Parallel()
	c := Start(t)
	node := c.Nodes[0]
	settings := node.Folder.Path("process.json")
	first := readFile(t, settings)
	for _, p := range c.Sealers {
		c.replace(t, p)
		awaitRetired(t, p)
	}
	node.Kill()
	Check(t, os.RemoveAll(node.DataDir))
	Check(t, os.WriteFile(settings, first, 0o600))
	Check(t, node.Start())
	awaitReady(t, node.URL)
}

func TestASealerReturnsFromItsFirstFolderWhileNoneLeads(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sealer := c.Sealers[0]
	settings := sealer.Folder.Path("process.json")
	first := readFile(t, settings)
	successors := map[string]func(){}
	for _, p := range c.Sealers[1:] {
		dir, stop := c.replace(t, p)
		successors[dir] = stop
		awaitRetired(t, p)
	}
	sealer.Kill()
	for _, stop := range successors {
		stop()
	}
	Check(t, os.RemoveAll(sealer.DataDir))
	Check(t, os.WriteFile(settings, first, 0o600))
	for dir := range successors {
		Spawn(t, "serve", dir)
	}
	Check(t, sealer.Start())
	awaitReady(t, sealer.URL)
}
