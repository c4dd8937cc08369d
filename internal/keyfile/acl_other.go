//go:build !linux

package keyfile

func hasPrivateACL(string) bool { return false }
