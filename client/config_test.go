package client_test

import (
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
)

// A reader whose config misspells its witnesses would otherwise require none.
func TestConfigRefusesUnknownFields(t *testing.T) {
	const start = `{"version":1,"registry_key":"AA==",`
	if _, err := client.ParseConfig([]byte(start + `"witnesses":{"need":1}}`)); err != nil {
		t.Fatal(err)
	}
	for _, field := range []string{`"witness":{"need":1}}`, `"witnesses":{"ned":1}}`} {
		if _, err := client.ParseConfig([]byte(start + field)); err == nil || !strings.Contains(err.Error(), "unknown field") {
			t.Errorf("%s: got %v", field, err)
		}
	}
}
