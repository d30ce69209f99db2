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
