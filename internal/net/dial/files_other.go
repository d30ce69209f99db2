//go:build !unix

package dial

import "math"

func fileLimit() int { return math.MaxInt32 }
