package localcluster

import (
	"context"
	"sync"
	"testing"
)

func TestPortsAvoidTheEphemeralRange(t *testing.T) {
	for ephemeral, expected := range map[portRange]portRange{
		{32_768, 61_000}: {10_000, 32_768},
		{16_000, 65_536}: {10_000, 16_000},
		{1024, 40_000}:   {40_000, 65_536},
		{1024, 5000}:     {10_000, 65_536},
		{1024, 65_536}:   {10_000, 65_536},
	} {
		if actual := selectPortRange(ephemeral, 122); actual != expected {
			t.Errorf("the range beside %v is %v, expected %v", ephemeral, actual, expected)
		}
	}
}

func TestSearchBindsNoPortOfAnotherCluster(t *testing.T) {
	basePort, err := FindBasePort(1)
	if err != nil {
		t.Fatal(err)
	}
	cluster := Options{BasePort: basePort, NodeCount: 1}
	ctx, cancel := context.WithCancel(t.Context())
	var search sync.WaitGroup
	defer search.Wait()
	defer cancel()
	search.Go(func() {
		for ctx.Err() == nil {
			if reservePorts(cluster) == nil {
				t.Error("the ports are reserved twice")
			}
		}
	})
	for range 2000 {
		if err := cluster.CheckPorts(); err != nil {
			t.Fatalf("a node could not start: %v", err)
		}
	}
}
