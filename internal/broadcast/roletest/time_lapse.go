package roletest

// InterruptTime gives the member one tick without trusted time.
func (f *Fixture) InterruptTime() {
	for _, hasTime := range []bool{true, false, true} {
		f.Member.Now.HasTime = hasTime
		f.Member.UpdateTimeLapse()
	}
}
