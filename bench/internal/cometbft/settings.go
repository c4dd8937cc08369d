package cometbft

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
	"github.com/spf13/viper"

	"github.com/hillcrest-clearing/quorate/bench/internal/cluster"
)

//go:embed tuning.toml
var tuning string

// buildSettings applies tuning.toml and then nodeConfig.Settings to CometBFT's defaults.
func buildSettings(nodeConfig cluster.NodeConfig, peers []int) (*config.Config, error) {
	values := viper.New()
	values.SetConfigType("toml")
	if err := values.ReadConfig(strings.NewReader(tuning)); err != nil {
		return nil, err
	}
	for _, setting := range nodeConfig.Settings {
		key, value, _ := strings.Cut(setting, "=")
		if !values.IsSet(key) {
			return nil, fmt.Errorf("CometBFT setting is %q, expected one of %v", key, slices.Sorted(slices.Values(values.AllKeys())))
		}
		values.Set(key, value)
	}
	settings := config.DefaultConfig()
	if err := values.UnmarshalExact(settings); err != nil {
		return nil, fmt.Errorf("apply the CometBFT settings: %w", err)
	}
	settings.SetRoot(nodeConfig.Directory)
	restrictToLoopback(settings, nodeConfig, peers)
	config.EnsureRoot(nodeConfig.Directory)
	return settings, settings.ValidateBasic()
}

// restrictToLoopback leaves one listener, on loopback, and no source of addresses other than peers.
func restrictToLoopback(settings *config.Config, nodeConfig cluster.NodeConfig, peers []int) {
	var addresses []string
	for _, peer := range peers {
		addresses = append(addresses, p2p.IDAddressString(deriveNodeKey(peer).ID(), nodeConfig.GetPeerAddress(peer)))
	}
	settings.RPC.ListenAddress = ""
	settings.P2P.ListenAddress = "tcp://" + nodeConfig.GetPeerAddress(nodeConfig.Index)
	settings.P2P.PersistentPeers = strings.Join(addresses, ",")
	settings.P2P.PexReactor, settings.P2P.Seeds, settings.P2P.LibP2PConfig.Enabled = false, "", false
	settings.P2P.AllowDuplicateIP, settings.P2P.AddrBookStrict, settings.P2P.MaxNumInboundPeers = true, false, nodeConfig.NodeCount
}

// selectPeers returns the neighbors of index in a circulant graph of degree f+1, rounded up to
// an even number. No f nodes disconnect it, and its offsets are spread to keep paths short.
func selectPeers(index, nodeCount int) (peers []int) {
	offsetCount := (nodeCount-1)/3/2 + 1
	stride := max(1, nodeCount/2/offsetCount)
	for offset := 1; len(peers) < 2*offsetCount; offset += stride {
		peers = append(peers, (index+offset)%nodeCount, (index+nodeCount-offset)%nodeCount)
	}
	return peers
}

func deriveValidatorKey(index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "validator %d", index))
}

func deriveNodeKey(index int) *p2p.NodeKey {
	return &p2p.NodeKey{PrivKey: ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "node %d", index))}
}

// buildGenesis returns the same document at every node: nodeCount validators of equal power.
func buildGenesis(nodeCount int) (*types.GenesisDoc, error) {
	genesis := &types.GenesisDoc{ChainID: "comparison", GenesisTime: time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)}
	for index := range nodeCount {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: deriveValidatorKey(index).PubKey(), Power: 1})
	}
	return genesis, genesis.ValidateAndComplete()
}
