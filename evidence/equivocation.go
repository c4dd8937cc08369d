package evidence

// Equivocation is two signed entries that no honest sender signs both of.
type Equivocation struct {
	First, Second Entry
}

// EntriesConflict reports whether first and second, if validly signed, prove that
// their sender equivocated: under one opening entry, they are different batches
// that share a sequence, or different signed ready entries of one height. Two opening
// entries prove nothing, because a node that lost its disk can reuse a number.
func EntriesConflict(first, second Entry) bool {
	switch first := first.(type) {
	case *Batch:
		second, isBatch := second.(*Batch)
		return isBatch && first.Overlaps(second) && first.Opening == second.Opening && first.isSibling(&second.Header)
	case *Ready:
		second, isReady := second.(*Ready)
		return isReady && first.IsSigned() && second.IsSigned() && first.Height == second.Height && first.Opening == second.Opening &&
			first.isSibling(&second.Header)
	}
	return false
}

// isSibling reports whether h and other belong to different entries of one sender.
func (h *Header) isSibling(other *Header) bool {
	return h.Sender == other.Sender && h.Digest != other.Digest
}
