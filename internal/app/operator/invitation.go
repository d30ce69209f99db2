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
)

const invitationPrefix = "shardroot-invitation-1."

// An Invitation is all that a machine needs to join: a secret, and where to
// bring it. The sealers' keys in it keep the secret from anyone else. As text it
// is one word, the prefix and then its fields in URL-safe base64.
type Invitation struct {
	Secret  [32]byte
	Sealers []wire.PeerInfo // only Addr and Key
}

// Walk implements codec.Walker.
func (i *Invitation) Walk(c *codec.C) {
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
	if data, err := base64.RawURLEncoding.DecodeString(encoded); err != nil || codec.Decode(data, i) != nil || len(i.Sealers) == 0 {
		return nil, errors.New("the invitation is damaged or cut short")
	}
	return i, nil
}

// Invite returns an invitation that works once, within validFor. It makes a new
// node at place, or with a sealer's ID there, hands that sealer's seat over. wire.NewSealer adds a seat.
func (o *Operator) Invite(ctx context.Context, place wire.PeerInfo, validFor time.Duration) (*Invitation, error) {
	i := new(Invitation)
	rand.Read(i.Secret[:])
	invite := &wire.Invite{Digest: i.Digest(), Place: place, ValidFor: validFor}
	done, err := ask[*wire.Done](ctx, o, &wire.Amendment{Invite: invite})
	if err != nil {
		return nil, err
	}
	for _, p := range done.Sealers {
		if p.ID != place.ID {
			i.Sealers = append(i.Sealers, wire.PeerInfo{Addr: p.Addr, Key: p.Key})
		}
	}
	return i, nil
}
