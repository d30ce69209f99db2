package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// Support says what a server does beyond what every user of a bucket needs.
type Support struct {
	// Creates is false if the server refuses conditional puts, or passes over the condition. Create is then no use.
	Creates bool
}

// Probe makes each kind of request, with an object of its own that it deletes. It fails if the store cannot hold a backup.
func Probe(ctx context.Context, s Creator) (Support, error) {
	name := "probe-" + rand.Text()
	if _, err := s.List(ctx, ""); err != nil {
		return Support{}, err
	}
	if _, err := Get(ctx, s, name, 0); MayPass(err) {
		return Support{}, err
	} else if !errors.Is(err, fs.ErrNotExist) {
		return Support{}, fmt.Errorf("%v does not say when an object is missing", s)
	}
	if err := s.Put(ctx, name, strings.NewReader(name)); err != nil {
		return Support{}, err
	}
	support, err := probeWith(ctx, s, name)
	if failure := s.Delete(ctx, name); err == nil {
		err = failure
	}
	return support, err
}

// probeWith is given an object that holds its own name.
func probeWith(ctx context.Context, s Creator, name string) (Support, error) {
	if data, err := Get(ctx, s, name, int64(len(name))); MayPass(err) {
		return Support{}, err
	} else if string(data) != name {
		return Support{}, fmt.Errorf("%v does not give back what it is given", s)
	}
	if entries, err := s.List(ctx, ""); err != nil {
		return Support{}, err
	} else if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Name == name }) {
		return Support{}, fmt.Errorf("%v does not list an object that it has just stored", s)
	}
	switch err := s.Create(ctx, name, strings.NewReader(name)); {
	case errors.Is(err, ErrExists):
		return Support{Creates: true}, nil
	case err == nil || errors.Is(err, errors.ErrUnsupported):
		return Support{}, nil
	default:
		return Support{}, err
	}
}
