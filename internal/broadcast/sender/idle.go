package sender

// IsIdle reports whether Tick has nothing to submit, repeat or open.
func (s *Sender) IsIdle() bool {
	return s.isOpen && len(s.proposals) == 0 && !s.opener.isRequired && !s.submitter.isRelayingItself
}
