package ceremony

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const (
	transcriptName    = "transcript"
	transcriptVersion = 1
	maxParties        = 1024
	// maxPartyBytes bounds a Contribution's encoding.
	maxPartyBytes = 2048
)

// A Transcript lists the contributions that a key is the sum of. Its file is a
// version number and then the list, in the encoding of package codec.
type Transcript []Contribution

// Walk implements codec.Walker.
func (t *Transcript) Walk(c *codec.C) {
	c.Version(transcriptVersion)
	codec.List(c, (*[]Contribution)(t))
}

func parseTranscript(data []byte) (t Transcript, err error) {
	if len(data) > maxParties*maxPartyBytes {
		return nil, errors.New("it is too long")
	}
	err = codec.Decode(data, &t)
	return t, err
}

// verifyingKey returns the sum of the parties' keys, which must be of one shape.
func (t Transcript) verifyingKey() scheme.VerifyingKey {
	sums := make([]scheme.G2, len(t[0].Shares))
	for _, c := range t {
		for i := range sums {
			sums[i].Add(&sums[i], &c.Shares[i].Public)
		}
	}
	return scheme.VerifyingKey{B: sums[0], A: sums[1:]}
}

// check returns nil only if t lists different parties that each knew their secrets.
func (t Transcript) check(params scheme.Params) error {
	if len(t) < 1 || len(t) > maxParties {
		return fmt.Errorf("a key has 1 to %d contributions, not %d", maxParties, len(t))
	}
	seen := map[scheme.G2]bool{}
	for _, c := range t {
		if err := c.check(params); err != nil {
			return fmt.Errorf("the contribution of %q: %w", c.Name, err)
		}
		if seen[c.Shares[0].Public] {
			return fmt.Errorf("the contribution of %q is there twice", c.Name)
		}
		seen[c.Shares[0].Public] = true
	}
	return nil
}

// A Key is a key folder that a ceremony made.
type Key struct {
	Dir        string
	Manifest   *setup.Manifest
	Transcript Transcript
	folder     *setup.Folder
}

// Open reads a key folder, and checks that its verifying key is the sum of the
// contributions in its transcript. That is all that soundness needs. Whether the
// slices can make proofs is for Verify to say.
func Open(fs vfs.FS, dir string) (*Key, error) {
	m, err := setup.ReadManifest(fs, dir)
	if err != nil {
		return nil, err
	}
	data, err := durable.ReadFile(fs, fs.PathJoin(dir, transcriptName))
	if err != nil {
		return nil, fmt.Errorf("%s does not come from a ceremony: %w", dir, err)
	}
	t, err := parseTranscript(data)
	if err == nil {
		err = t.check(m.Params)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the transcript in %s: %w", ErrInvalid, dir, err)
	}
	if sum := t.verifyingKey(); sum.B != m.VerifyingKey.B || !slices.Equal(sum.A, m.VerifyingKey.A) {
		return nil, fmt.Errorf("%w: the verifying key in %s is not the sum of its contributions", ErrInvalid, dir)
	}
	return &Key{dir, m, t, setup.NewFolder(fs, dir, m, nil)}, nil
}
