package operator

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

const invitationPrefix = "shardroot-invitation-1."

// AnyHost is the Host of an open invitation, with which many machines join.
const AnyHost = "*"

// An Invitation is all that a machine needs to join: a secret, and where to
// bring it. The sealers' keys in it keep the secret from anyone else. As text it
// is one word, the prefix and then its fields in URL-safe base64.
type Invitation struct {
	Secret [32]byte
	// Epoch was the newest when it was committed, so a sealer that has a later one is sure to have heard of it.
	Epoch   uint64
	Host    string          // the name by which the machine will be reached, or AnyHost
	Sealers []wire.PeerInfo // only Addr and Key
	// Bucket, unless empty, is the URL to which an archive is to back up. The sealers are not told of it.
	Bucket string
}

// Walk implements codec.Walker.
func (i *Invitation) Walk(c *codec.C) {
	i.walkFirst(c)
	codec.Uint(c, &i.Epoch)
	if c.String(&i.Host); i.Bucket != "" || c.Decoding() && c.Left() > 0 {
		if c.String(&i.Bucket); i.Bucket == "" {
			c.Fail("an empty bucket")
		}
	}
}

// walkFirst walks all that an invitation had before format 6. A join that was begun with one may be finished after the upgrade.
func (i *Invitation) walkFirst(c *codec.C) {
	c.Fixed(i.Secret[:])
	codec.Each(c, &i.Sealers, func(c *codec.C, p *wire.PeerInfo) {
		c.String(&p.Addr)
		p.Key.Walk(c)
	})
}

// Digest returns the name by which the sealers know i.
func (i *Invitation) Digest() wire.Hash { return sha256.Sum256(i.Secret[:]) }

func (i *Invitation) String() string {
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(codec.Append(nil, i))
}

// ParseInvitation reads what String wrote.
func ParseInvitation(text string) (*Invitation, error) {
	encoded, ok := strings.CutPrefix(strings.TrimSpace(text), invitationPrefix)
	if !ok {
		return nil, fmt.Errorf("an invitation starts with %q", invitationPrefix)
	}
	i := new(Invitation)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil && codec.Decode(data, codec.Func(i.walkFirst)) != nil {
		i = new(Invitation)
		err = codec.Decode(data, i)
	}
	if err != nil || len(i.Sealers) == 0 {
		return nil, errors.New("the invitation is damaged or cut short")
	}
	return i, nil
}

// Invite returns an invitation that works once, within validFor. It makes a new
// node at place, or with a sealer's ID there, hands that sealer's seat over. wire.NewSealer adds a seat.
func (o *Operator) Invite(ctx context.Context, place wire.PeerInfo, validFor time.Duration) (*Invitation, error) {
	return o.invite(ctx, wire.Invite{Place: place, ValidFor: validFor}, nil)
}

// InviteArchive is Invite for an archive of some keys. The ID of its place is wire.NewArchive.
func (o *Operator) InviteArchive(ctx context.Context, place wire.PeerInfo, keys wire.KeyRange, validFor time.Duration) (*Invitation, error) {
	return o.invite(ctx, wire.Invite{Place: place, ValidFor: validFor}, &wire.ArchiveChange{Keys: keys})
}

// InviteMany returns an open invitation for so many nodes. Without a domain, each host is one of its own.
func (o *Operator) InviteMany(ctx context.Context, machines uint32, domain, site string, validFor time.Duration) (*Invitation, error) {
	return o.invite(ctx, wire.Invite{Place: wire.PeerInfo{Domain: domain, Site: site}, ValidFor: validFor, Machines: machines}, nil)
}

// Withdraw ends an invitation. The machines that an open one has admitted stay.
func (o *Operator) Withdraw(ctx context.Context, i *Invitation) error {
	_, err := ask[*wire.Done](ctx, o, &wire.Amendment{Invite: &wire.Invite{Digest: i.Digest(), Withdraw: true}})
	return err
}

func (o *Operator) invite(ctx context.Context, invite wire.Invite, archive *wire.ArchiveChange) (*Invitation, error) {
	i := new(Invitation)
	rand.Read(i.Secret[:])
	invite.Digest = i.Digest()
	done, err := ask[*wire.Done](ctx, o, &wire.Amendment{Invite: &invite, Archive: archive})
	if err != nil {
		return nil, err
	}
	if i.Epoch, i.Host = done.Epoch, AnyHost; invite.Machines == 0 {
		i.Host = placement.LocationOf(invite.Place).Host
	}
	for _, p := range done.Sealers {
		if p.ID != invite.Place.ID {
			i.Sealers = append(i.Sealers, wire.PeerInfo{Addr: p.Addr, Key: p.Key})
		}
	}
	return i, nil
}
