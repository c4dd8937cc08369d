package store

import (
	"errors"
)

var (
	// ErrNotFound reports that the bulletin is not delivered at this node.
	ErrNotFound = errors.New("bulletin is not delivered at this node")
	// ErrDamaged reports stored data that fails its checks. The read succeeds once
	// the index is rebuilt or the links that GetDamage lists are repaired.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrCursorMalformed reports text that no store issued as a cursor.
	ErrCursorMalformed = errors.New("cursor is malformed")
	// ErrCursorInvalid reports a cursor of another delivery history.
	ErrCursorInvalid = errors.New("cursor does not belong to this node's delivery history")
	// ErrIncompatible reports a data directory of another format version, roster or member.
	ErrIncompatible = errors.New("the directory is incompatible")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("store is closed")
)
