package httpwire

import (
	"bytes"
	"testing"
)

func FuzzProgress(f *testing.F) {
	f.Add(AppendFrame(nil, &Progress{Epoch: 9, MapVersion: 2, CreditBytes: 1 << 20, Runs: []Run{{Message: 3, First: 1, Count: 200}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Progress
		if ReadFrame(bytes.NewReader(data), MaxProgressBytes, &p) == nil && !bytes.HasPrefix(data, AppendFrame(nil, &p)) {
			t.Errorf("%x is not how %+v is encoded", data, p)
		}
	})
}
