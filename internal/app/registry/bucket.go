package registry

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// BucketFile says to which bucket an archive's objects go, and has the credential. Without it they stay in a folder.
const BucketFile = "bucket.json"

// Bucket returns an archive's, or nil if it has none.
func (p *Process) Bucket() (*bucket.Place, error) {
	text, err := userfile.ReadText(p.Path(BucketFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	place := new(bucket.Place)
	if err == nil {
		err = json.Unmarshal(text, place)
	}
	if err == nil {
		err = place.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; 'shardroot set-bucket' writes it again", p.Path(BucketFile), err)
	}
	return place, nil
}

// SetBucket gives an archive a bucket, or with nil takes it away.
func (p *Process) SetBucket(place *bucket.Place) error {
	if place == nil {
		if err := os.Remove(p.Path(BucketFile)); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, syncPath(p.Dir))
		}
		return nil
	}
	text, err := encodeJSON(place)
	if err != nil {
		return err
	}
	return userfile.Replace(p.Path(BucketFile), text, 0o600)
}
