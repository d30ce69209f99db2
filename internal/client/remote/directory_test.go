package remote

import "testing"

func TestANodeCannotChooseAPathOrAControlCharacter(t *testing.T) {
	for address, good := range map[string]bool{
		"http://a:1": true, "https://[::1]:1/": true,
		"http://a:1/path": false, "http://a:1?q": false, "http://u@a:1": false, "ftp://a": false,
		"http://a\x1b:1": false, "http://a\u009b2J:1": false, "http://a\x9b2J:1": false,
	} {
		if _, err := new(Directory).Node(address); (err == nil) != good {
			t.Errorf("%q: got %v, want it accepted: %v", address, err, good)
		}
	}
}
