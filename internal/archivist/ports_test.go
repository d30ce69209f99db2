package archivist_test

import (
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/archivist"
)

func init() { archivist.FreePorts = devcluster.FreePorts }
