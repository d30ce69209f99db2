//go:build !amd64 || purego

package curve

import "github.com/consensys/gnark-crypto/ecc/bn254"

func kernels() []kernel { return []kernel{newPlainKernel()} }

func fastestLoop() (preparer, millerLoop) { return blockLoop(fastestDot()) }

func fastestDot() dot { return plainDot }

func fastestScaler() scaler { return plainScaler }

func seedPower(x *bn254.GT) bn254.GT { return *new(bn254.GT).Expt(x) }
