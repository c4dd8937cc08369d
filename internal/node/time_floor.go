package node

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
)

// ReadTimeFloor returns the time before which the stopped node with settings would refuse its sources, or 0.
func ReadTimeFloor(settings *config.Node, environment Environment) (evidence.Time, error) {
	s, err := openStores(settings, environment)
	if err != nil {
		return 0, err
	}
	floor := s.history.GetTimeFloor()
	return floor, s.history.Close()
}
