package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// admitAsReleased lets a process join as a ledger of format 4 did.
func (u *applying) admitAsReleased(place wire.PeerInfo, keys wire.KeyRange) wire.Peer {
	u.t.Helper()
	return u.admitIn(4, place, keys)
}

func (u *applying) admitIn(format release.Format, place wire.PeerInfo, keys wire.KeyRange) wire.Peer {
	u.t.Helper()
	u.ledger.Format = format
	defer func() { u.ledger.Format = release.Newest }()
	digest := wire.Hash{byte(len(u.ledger.Invitations) + 1)}
	invite := wire.Amendment{Invite: &wire.Invite{Digest: digest, Place: place, ValidFor: wire.MaxInvitationLife}}
	if place.ID == wire.NewArchive {
		invite.Archive = &wire.ArchiveChange{EpochInterval: 1, Keys: keys}
	}
	for _, a := range []wire.Amendment{invite, {Join: &wire.Join{Digest: digest, Key: digest}}} {
		if _, err := u.desk.commit(u.t.Context(), a); err != nil {
			u.t.Fatal(err)
		}
	}
	return u.ledger.Invitations[len(u.ledger.Invitations)-1].Place.ID
}

func (u *applying) move(host, refusal string, peers ...wire.Peer) {
	u.t.Helper()
	var a wire.Amendment
	for _, id := range peers {
		p, _ := u.State().Peer(id)
		p.Addr = host + p.Addr[strings.Index(p.Addr, ":"):]
		a.Nodes = append(a.Nodes, p)
	}
	u.amend(&a, refusal)
	for _, id := range peers {
		if p, _ := u.State().Peer(id); strings.HasPrefix(p.Addr, host+":") != (refusal == "") {
			u.t.Errorf("%v is at %s after a move to %s", id, p.Addr, host)
		}
	}
}

func TestAMachineWhoseArchiveHasAnotherDomainMovesInAnyOrder(t *testing.T) {
	for _, domains := range [][2]string{{"rack", ""}, {"", "rack"}, {"rack", "other"}} {
		t.Run(fmt.Sprint(domains), func(t *testing.T) {
			u := newApplying(t)
			archive := u.admitAsReleased(wire.PeerInfo{ID: wire.NewArchive, Addr: "old:1", Domain: domains[0]}, wire.KeyRange{})
			node := u.admitAsReleased(wire.PeerInfo{Addr: "old:2", Domain: domains[1]}, wire.KeyRange{})
			for _, order := range [][]wire.Peer{{archive, node}, {node, archive}} {
				u.move("new", "", order[0])
				u.move("old", "", order[0])
				for _, host := range []string{"new", "newer", "old"} {
					u.move(host, "", order[0])
					u.move(host, "", order[1])
				}
				u.move("new", "", order...)
				u.move("old", "", order...)
			}
		})
	}
}

func TestAMoveJoinsNoTwoCopiesOnAMachine(t *testing.T) {
	u := newApplying(t)
	low := u.admitAsReleased(wire.PeerInfo{ID: wire.NewArchive, Addr: "one:1", Domain: "a"}, wire.KeyRange{Hi: []byte("m")})
	high := u.admitAsReleased(wire.PeerInfo{ID: wire.NewArchive, Addr: "two:2", Domain: "b"}, wire.KeyRange{Lo: []byte("m")})
	whole := u.admitAsReleased(wire.PeerInfo{ID: wire.NewArchive, Addr: "three:3", Domain: "c"}, wire.KeyRange{})
	first := u.admitAsReleased(wire.PeerInfo{Addr: "one:4", Domain: "d"}, wire.KeyRange{})
	second := u.admitAsReleased(wire.PeerInfo{Addr: "three:5", Domain: "e"}, wire.KeyRange{})
	u.move("one", `failure domain "d"`, second)
	u.move("two", `failure domain "b"`, whole)
	u.move("two", `failure domain "b"`, second, whole)
	u.move("two", "", first, low)
	u.move("one", "", second, whole)
	u.move("one", `failure domain "`, high)
}

// admit lets a process join by the present rules.
func (u *applying) admit(place wire.PeerInfo) wire.Peer {
	u.t.Helper()
	return u.admitIn(release.Newest, place, wire.KeyRange{})
}

func (u *applying) checkCopies(want int) {
	u.t.Helper()
	if d := u.State().Directory(); d.Copies([]byte("k")) != want {
		u.t.Errorf("%+v count as %d copies, want %d", d.All, d.Copies([]byte("k")), want)
	}
}

func TestTwoArchivesOnOneHostAreOneCopy(t *testing.T) {
	for _, mover := range []string{"nobody", "the node", "the archive"} {
		u := newApplying(t)
		archive, node, host := u.admit(wire.PeerInfo{ID: wire.NewArchive, Addr: "one:1"}), u.admit(wire.PeerInfo{Addr: "two:2"}), "one"
		switch mover {
		case "the node":
			u.move("one", "", node)
		case "the archive":
			host = "two"
			u.move(host, "", archive)
		}
		u.admit(wire.PeerInfo{ID: wire.NewArchive, Addr: host + ":3"})
		u.checkCopies(1)
		if want, _ := u.State().Peer(node); mover != "nobody" && u.State().Archives[0].Domain != want.Domain {
			t.Errorf("after %s has moved, the archive is in %q and its machine's node in %q", mover, u.State().Archives[0].Domain, want.Domain)
		}
	}
}

func TestAnArchiveKeepsADomainThatItShares(t *testing.T) {
	u := newApplying(t)
	first := u.admit(wire.PeerInfo{ID: wire.NewArchive, Addr: "one:1", Domain: "rack"})
	u.admit(wire.PeerInfo{ID: wire.NewArchive, Addr: "two:2", Domain: "rack"})
	node := u.admit(wire.PeerInfo{Addr: "three:3"})
	u.move("one", `failure domain "rack", which also has two`, node)
	u.move("three", `failure domain "rack", which also has two`, first)
	u.checkCopies(1)
}

func TestTheUpgradeUnitesTheArchivesOfAHost(t *testing.T) {
	u := newApplying(t)
	u.admitAsReleased(wire.PeerInfo{ID: wire.NewArchive, Addr: "one:1", Domain: "a"}, wire.KeyRange{})
	u.admitAsReleased(wire.PeerInfo{ID: wire.NewArchive, Addr: "one:2", Domain: "b"}, wire.KeyRange{})
	u.checkCopies(2)
	u.ledger.Format = release.Five
	var entry ledger.Entry
	if err := codec.Decode(codec.Append(nil, &entry), &entry); err != nil {
		t.Fatal(err)
	}
	u.ledger.Apply(&entry)
	u.checkCopies(1)
}
