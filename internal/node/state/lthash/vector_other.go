//go:build !goexperiment.simd || !amd64

package lthash

func addByVectors(*Sum, *[32]byte, bool) (done bool) { return false }
