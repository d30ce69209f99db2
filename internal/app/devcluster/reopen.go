package devcluster

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// This file keeps a cluster that is started again from losing what was asked of it.

// sampleFile, in the registry's folder, has the digest of the sample that it was made from.
const sampleFile = "sample.sha256"

func digestOf(sample [][]byte) []byte {
	h := sha256.New()
	for _, key := range sample {
		fmt.Fprintf(h, "%x\n", key)
	}
	return fmt.Appendf(nil, "%x\n", h.Sum(nil))
}

// CheckSources returns an error if spec has an opening key or a sample from which the cluster in dir was not made.
func CheckSources(dir string, spec registry.Spec) error {
	have, err := ReadSpec(dir)
	if err != nil {
		return err
	}
	c := &Cluster{Dir: dir, Spec: have}
	if spec.Key != nil {
		folders, err := registry.ReadMachine(c.MachineDir())
		if err != nil {
			return err
		}
		if hash := spec.Key.Manifest.Hash(); !bytes.Equal(folders[0].ManifestHash, hash[:]) {
			return fmt.Errorf("the cluster in %s was created with another opening key than that in %s", dir, spec.Key.Dir)
		}
	}
	if spec.Sample != nil {
		if digest, _ := os.ReadFile(filepath.Join(c.RegistryDir(), sampleFile)); !bytes.Equal(digest, digestOf(spec.Sample)) {
			return fmt.Errorf("the cluster in %s has its ranges already, and no record that they came from this sample", dir)
		}
	}
	return nil
}

func (c *Cluster) foundersConfig() (client.Config, error) {
	return client.LoadConfig(filepath.Join(c.RegistryDir(), registry.ClientFile))
}

// writeConfig gives the cluster's folder a config, unless it has one of this registry.
// Somebody may have added to that.
func (c *Cluster) writeConfig() error {
	config, err := c.foundersConfig()
	if err != nil {
		return err
	}
	old, err := client.LoadConfig(c.ConfigPath())
	switch {
	case err == nil && old.CA == config.CA:
		return nil
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w; mend that file, or delete it to get a new one", err)
	}
	config.Witnesses = old.Witnesses
	return config.Save(c.ConfigPath())
}
