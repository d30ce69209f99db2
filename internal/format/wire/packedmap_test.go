package wire

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestPackedMapIsSmallAndKeepsWhatRoutingNeeds(t *testing.T) {
	m := &Map{Version: 7, Routes: []Route{{Shard: 1, Primary: 2, Members: []Peer{2, 3, 4}}}}
	for i := range 3000 {
		host := fmt.Sprintf("10.1.%d.%d", i/750, i/3%250)
		m.Peers = append(m.Peers, PeerInfo{
			ID: Node(i + 1), Addr: fmt.Sprint(host, ":", 7402+i%3*3), URL: fmt.Sprint("http://", host, ":", 7400+i%3*3),
			WriteURL: fmt.Sprint("https://", host, ":", 7401+i%3*3), Domain: host, Key: sha256.Sum256(fmt.Append(nil, i)),
		})
	}
	m.Peers[0].Addr, m.Peers[0].URL = "", ""
	packed := m.Pack()
	if got, plain := len(packed.Deflated), len(Append(nil, m)); got > plain/6 {
		t.Errorf("%d bytes became %d", plain, got)
	}
	got, err := packed.Unpack()
	if err != nil {
		t.Fatal(err)
	}
	if got.Version != 7 || got.Routes[0].Primary != 2 || !got.Peers[0].Removed() || got.Peers[1].Removed() || got.Peers[2999].WriteURL != m.Peers[2999].WriteURL {
		t.Errorf("got version %d, %+v and %+v", got.Version, got.Routes, got.Peers[:2])
	}
	if _, err := (&PackedMap{packed.Deflated[:100]}).Unpack(); err == nil {
		t.Error("a map that was cut short was taken")
	}
}
