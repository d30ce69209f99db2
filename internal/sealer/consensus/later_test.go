package consensus

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestAnEntryOfALaterReleaseLeavesTheLogAsItIs(t *testing.T) {
	var file []byte
	for _, r := range records() {
		file = frame.Append(file, r)
	}
	disk := vfs.NewMem()
	if err := durable.WriteFile(disk, logName, bytes.Clone(file)); err != nil {
		t.Fatal(err)
	}
	config := Config{Self: wire.Sealer(1), Sealers: []wire.Peer{wire.Sealer(1)}, CheckEntry: func([]byte) error { return codec.ErrVersion }}
	if _, err := Open(nil, disk, "", config, nil); !errors.Is(err, codec.ErrVersion) {
		t.Errorf("got %v, want ErrVersion", err)
	}
	if got, err := durable.ReadFile(disk, logName); err != nil || !bytes.Equal(got, file) {
		t.Errorf("the log was changed (%v)", err)
	}
}
