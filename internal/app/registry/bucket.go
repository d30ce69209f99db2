package registry

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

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

// LeftBucketsFile lists the buckets that an archive had before, with their credentials, so that a purge reaches them.
const LeftBucketsFile = "left-buckets.json"

// LeftBuckets returns those.
func (p *Process) LeftBuckets() (places []bucket.Place, _ error) {
	text, err := userfile.ReadText(p.Path(LeftBucketsFile))
	if err == nil {
		err = json.Unmarshal(text, &places)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; delete it, and empty those buckets yourself", p.Path(LeftBucketsFile), err)
	}
	return places, nil
}

// leaveBucket notes the present one, unless it is the next too.
func (p *Process) leaveBucket(next *bucket.Place) error {
	present, _ := p.Bucket() // One that cannot be read is being written again.
	if present == nil || next != nil && next.IsSameAs(*present) {
		return nil
	}
	left, err := p.LeftBuckets()
	if err != nil {
		return err
	}
	left = slices.DeleteFunc(left, func(b bucket.Place) bool { return b.IsSameAs(*present) || next != nil && b.IsSameAs(*next) })
	text, err := encodeJSON(append(left, *present))
	if err != nil {
		return err
	}
	return userfile.Replace(p.Path(LeftBucketsFile), text, 0o600)
}

// SetBucket gives an archive a bucket, or with nil takes it away.
func (p *Process) SetBucket(place *bucket.Place) error {
	if err := p.leaveBucket(place); err != nil {
		return err
	}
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
