package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

func TestARegistryRunsWithoutAReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(reader, writer *os.File) error{
		"gone": func(reader, _ *os.File) error { return reader.Close() },
		"stalled": func(_, writer *os.File) error {
			const morePipeBytes = 4 << 20
			if err := writer.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
				return err
			}
			if _, err := writer.Write(make([]byte, morePipeBytes)); !os.IsTimeout(err) {
				return fmt.Errorf("the pipe is not full: %w", err)
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 1 })
			c.Close()
			reader, writer, err := os.Pipe()
			Check(t, err)
			t.Cleanup(func() { reader.Close(); writer.Close() })
			Check(t, spoil(reader, writer))
			serve := daemon.Child(t.Context(), []string{Binary(t), "serve", c.MachineDir(), "--memory=128MiB"}, writer)
			Check(t, serve.Start())
			t.Cleanup(func() { _ = serve.Wait() })
			writing := Open(t, c.ConfigPath())
			Eventually(t, func() error {
				result, err := writing.Put(t.Context(), []byte("k"), nil)
				if err == nil && result.Outcome != client.Sealed {
					err = fmt.Errorf("the write ended %+v", result)
				}
				return err
			})
		})
	}
}
