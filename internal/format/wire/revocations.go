package wire

import "github.com/shardroot/shardroot/internal/format/codec"

// This file holds the messages that carry a long list of revocations in pieces.

func init() { register(115, &RevokedRequest{}, &Revoked{}) }

// RevokedPerMessage is the most entries that a piece has.
const RevokedPerMessage = 1 << 16

// A RevokedRequest asks a sealer for the piece of its revocations that starts at an index.
type RevokedRequest struct{ From uint64 }

// Walk implements codec.Walker.
func (r *RevokedRequest) Walk(c *codec.C) { codec.Uint(c, &r.From) }

// Revoked is a piece of the revocations. A node that lacks more than one is sent them before its next Notice.
type Revoked struct {
	From uint64
	List []Revocation
}

// Walk implements codec.Walker.
func (r *Revoked) Walk(c *codec.C) {
	codec.Uint(c, &r.From)
	codec.List(c, &r.List)
}

// RevokedPiece returns the piece of a list that starts at an index.
func RevokedPiece(all []Revocation, from uint64) *Revoked {
	rest := all[min(from, uint64(len(all))):]
	return &Revoked{From: from, List: rest[:min(len(rest), RevokedPerMessage)]}
}

// FetchRevoked extends the start of the list to count entries.
func FetchRevoked(list []Revocation, count uint64, call func(Message) (Message, error)) ([]Revocation, error) {
	for from := uint64(len(list)); from < count; from = uint64(len(list)) {
		piece, err := As[*Revoked](call(&RevokedRequest{From: from}))
		if err != nil {
			return nil, err
		} else if piece.From != from || len(piece.List) == 0 {
			return nil, Failf(Unavailable, "a sealer has only %d of %d revocations", from, count)
		}
		list = append(list, piece.List[:min(uint64(len(piece.List)), count-from)]...)
	}
	return list, nil
}
