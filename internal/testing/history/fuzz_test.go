package history

import (
	"crypto/ed25519"
	"encoding/json"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/testing/e2e"
	"github.com/shardroot/shardroot/verify"
)

// FuzzCheck shows that no lines after a good start panic the checker, or pass it
// without the signed roots that a pass needs.
func FuzzCheck(f *testing.F) {
	setup := committest.New(f, committest.Small())
	public, _, err := ed25519.GenerateKey(nil)
	e2e.Check(f, err)
	key, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{public})
	e2e.Check(f, err)
	start, err := json.Marshal(Event{Start: &Start{Version: Version, RegistryKey: key.Bytes()}})
	e2e.Check(f, err)
	f.Add(`{"sent":{"op":1,"key":"61"}} {"result":{"op":1,"outcome":"sealed","epoch":3}} {"end":true}`)
	f.Add(`{"bank":["61"]} {"txn":{"op":1,"writes":[{"key":"61"}],"checks":[{"key":"62","if_absent":true}]}} {"end":true}`)
	f.Add(`{"read":{"key":"61","epoch":3,"proof":"AA=="}} {"root":{"epoch":3,"signed":"AA=="}} {"end":true}`)
	f.Add(`{"demand":{"id":1,"kind":"freeze","keys":["61"],"shards":[0]}} {"audit":{"epoch":1,"shards":[{"shard":0}]}}
		{"pages":{"first":true,"last":true,"pages":[{"Slot":99999,"Records":[{"Key":"AA=="}]}]}} {"release":{"id":1}}`)
	f.Fuzz(func(t *testing.T, lines string) {
		if report, err := Check(strings.NewReader(string(start) + lines)); err == nil && report.Violations == 0 {
			t.Errorf("got %+v, want a violation", report)
		}
	})
}
