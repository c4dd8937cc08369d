//go:build !amd64 || purego

package ed25519x8

func listVectorBackends() []Backend { return nil }
