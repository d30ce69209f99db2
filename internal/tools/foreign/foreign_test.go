package foreign

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
)

// The Python package's tests run the published vectors through this package, and fetch from a real cluster.

// offline returns the registry of the published vectors.
func offline(tb testing.TB) *Registry {
	var file struct {
		RegistryKey hexBytes `json:"registry_key"`
	}
	text, err := os.ReadFile("../../../testdata/vectors/keys.json")
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err == nil {
		text, err = client.Config{RegistryKey: file.RegistryKey}.Bytes()
	}
	if err != nil {
		tb.Fatal(err)
	}
	r, err := Open(text)
	if err != nil {
		tb.Fatal(err)
	}
	return r
}

var (
	someRoot    = `"root":"` + strings.Repeat("00", 32) + `"`
	badRequests = map[string]string{
		``:                                      "EOF",
		`{}`:                                    `no kind ""`,
		`{"kind":"key","key":"61"} {}`:          "follows",
		`{"kind":"key","key":"61","rot":"00"}`:  `"rot"`,
		`{"kind":"key","key":"61","root":"00"}`: "32 bytes",
		`{"kind":"key","key":"61","root":""}`:   "32 bytes",
		`{"kind":"key","key":"pkg"}`:            "hex",
		`{"kind":"key","key":"61"}`:             "root must be given",
		`{"kind":"receipt","min_epoch":7}`:      "takes no epoch",
		`{"kind":"receipt","key":"61"}`:         "takes no key",
		`{"kind":"receipt","prefix":"61"}`:      "takes no prefix",

		`{"kind":"key",` + someRoot + `}`:                                "key",
		`{"kind":"signed_root",` + someRoot + `}`:                        "takes no root",
		`{"kind":"keys",` + someRoot + `}`:                               "no keys",
		`{"kind":"keys","keys":["61"],"proofs":["00"],` + someRoot + `}`: "indexes",
		`{"kind":"range","limit":-1,` + someRoot + `}`:                   "limit",
	}
)

func TestABadRequestNamesItsFault(t *testing.T) {
	r := offline(t)
	for text, want := range badRequests {
		if _, err := r.Check([]byte(text)); StatusOf(err) != BadInput || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want bad input with %q", text, err, want)
		}
	}
	if _, err := r.Fetch([]byte(`{"kind":"signed_root"}`)); StatusOf(err) != BadInput {
		t.Errorf("a fetch without seeds: got %v", err)
	}
}

func TestWhatCanNeverWorkIsBadInput(t *testing.T) {
	if _, err := (&request{Epoch: new(^uint64(0))}).when(); StatusOf(err) != BadInput {
		t.Errorf("the largest epoch: got %v", err)
	}
	config, err := client.Config{RegistryKey: offline(t).verifier.Key().Bytes(), Witnesses: client.Witnesses{Need: 1}}.Bytes()
	if err == nil {
		_, err = Open(config)
	}
	if StatusOf(err) != BadInput {
		t.Errorf("one of no witnesses: got %v", err)
	}
}

func FuzzCheck(f *testing.F) {
	r := offline(f)
	for text := range badRequests {
		f.Add([]byte(text))
	}
	f.Add([]byte(`{"kind":"key","key":"61",` + someRoot + `}`))
	f.Add([]byte(`{"kind":"keys","keys":["61"],"proofs":["00"],"indexes":[[-1,9]],` + someRoot + `}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		out, err := r.Check(text)
		if status := StatusOf(err); status != BadInput && status != BadProof && !json.Valid(out) {
			t.Errorf("got %q, %v", out, err)
		}
	})
}
