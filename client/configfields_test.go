package client

import (
	"strings"
	"testing"
)

func TestNoFieldOfAConfigIsOverriddenUnseen(t *testing.T) {
	const start = `{"version":1,"registry_key":"AA==",`
	for _, rest := range []string{
		`"witnesses":{"keys":["w"]},"witnesses":{"keys":[]}}`,
		`"witnesses":{"keys":["w"]},"Witnesses":{"keys":null}}`,
		`"witnesses":{"keys":["v","w"],"need":2,"NEED":1}}`,
		`"registry_\u212aey":"AQ=="}`,
	} {
		if c, err := ParseConfig([]byte(start + rest)); err == nil || !strings.Contains(err.Error(), "twice") {
			t.Errorf("%s: got %+v, %v; want the repeat refused", rest, c, err)
		}
	}
	if c, err := ParseConfig([]byte("\ufeff" + start + `"Witnesses":{"keys":["w"]}}`)); err != nil || len(c.Witnesses.Keys) != 1 {
		t.Errorf("with a byte-order mark and a capital: got %+v, %v", c, err)
	}
}
