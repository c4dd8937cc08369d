package election

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func decodeHex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(text)
	roletest.RequireEqual(t, "error", err, nil)
	return data
}

// The vectors are examples 19 to 21 of RFC 9381, appendix B.4. Drafts up to version 10 have other proofs.
func TestLibraryMatchesRFC9381(t *testing.T) {
	for _, vector := range []struct{ seed, publicKey, input, proof, output string }{
		{
			seed:      "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
			publicKey: "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
			input:     "",
			proof: "7d9c633ffeee27349264cf5c667579fc583b4bda63ab71d001f89c10003ab46f" +
				"14adf9a3cd8b8412d9038531e865c341cafa73589b023d14311c331a9ad15ff2fb37831e00f0acaa6d73bc9997b06501",
			output: "9d574bf9b8302ec0fc1e21c3ec5368269527b87b462ce36dab2d14ccf80c53cc" +
				"cf6758f058c5b1c856b116388152bbe509ee3b9ecfe63d93c3b4346c1fbc6c54",
		},
		{
			seed:      "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
			publicKey: "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
			input:     "72",
			proof: "47b327393ff2dd81336f8a2ef10339112401253b3c714eeda879f12c509072ef" +
				"055b48372bb82efbdce8e10c8cb9a2f9d60e93908f93df1623ad78a86a028d6bc064dbfc75a6a57379ef855dc6733801",
			output: "38561d6b77b71d30eb97a062168ae12b667ce5c28caccdf76bc88e093e463598" +
				"7cd96814ce55b4689b3dd2947f80e59aac7b7675f8083865b46c89b2ce9cc735",
		},
		{
			seed:      "c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7",
			publicKey: "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
			input:     "af82",
			proof: "926e895d308f5e328e7aa159c06eddbe56d06846abf5d98c2512235eaa57fdce" +
				"35b46edfc655bc828d44ad09d1150f31374e7ef73027e14760d42e77341fe05467bb286cc2c9d7fde29120a0b2320d04",
			output: "121b7f9b9aaaa29099fc04a94ba52784d44eac976dd1a3cca458733be5cd090a" +
				"7b5fbd148444f17f8daf1fb55cb04b1ae85a626e30a54b4b0f8abf4a43314a58",
		},
	} {
		key, input := evidence.NewPrivateKey([32]byte(decodeHex(t, vector.seed))), decodeHex(t, vector.input)
		proof := ecvrf.Prove(ed25519.PrivateKey(key), input)
		roletest.RequireEqual(t, "proof", hex.EncodeToString(proof), vector.proof)
		isValid, output := ecvrf.Verify(decodeHex(t, vector.publicKey), proof, input)
		roletest.RequireEqual(t, "validity", isValid, true)
		roletest.RequireEqual(t, "output", hex.EncodeToString(output), vector.output)
	}
}

func TestTicketIsValidOnlyForItsMemberTermRosterAndOutput(t *testing.T) {
	const term = 7
	group := testroster.NewGroup(4)
	lottery := NewLottery(group.Roster, 1, group.NodeKeys[1])
	ticket := lottery.DrawTicket(term)
	roletest.RequireEqual(t, "second ticket", *lottery.DrawTicket(term), *ticket)
	roletest.RequireEqual(t, "validity", NewLottery(group.Roster, 2, group.NodeKeys[2]).VerifyTicket(term, ticket), true)
	roletest.RequireEqual(t, "validity in another term", lottery.VerifyTicket(term+1, ticket), false)
	roletest.RequireEqual(t, "validity in another roster",
		NewLottery(testroster.NewGroup(5).Roster, 1, group.NodeKeys[1]).VerifyTicket(term, ticket), false)
	for name, alter := range map[string]func(*wire.Ticket){
		"member":         func(altered *wire.Ticket) { altered.Member++ },
		"output":         func(altered *wire.Ticket) { altered.Output[0]++ },
		"proof":          func(altered *wire.Ticket) { altered.Proof[40]++ },
		"proof of zeros": func(altered *wire.Ticket) { altered.Proof = [ecvrf.ProofSize]byte{} },
		"proof of ones":  func(altered *wire.Ticket) { copy(altered.Proof[:], bytes.Repeat([]byte{0xff}, ecvrf.ProofSize)) },
	} {
		altered := *ticket
		alter(&altered)
		roletest.RequireEqual(t, "validity with another "+name, lottery.VerifyTicket(term, &altered), false)
	}
}

// The keys are fixed, so the result is too. Each pair of successive winners is equally likely.
func TestDrawsAreUniformAndIndependent(t *testing.T) {
	// criticalValue is the 99.9th percentile of the chi-squared distribution with 15 degrees of freedom.
	const memberCount, pairCount, criticalValue = 4, 400, 37.7
	group := testroster.NewGroup(memberCount)
	drawWinner := func(term uint64) int {
		var lowest *wire.Ticket
		for member, key := range group.NodeKeys {
			if ticket := NewLottery(group.Roster, member, key).DrawTicket(term); isLower(ticket, lowest) {
				lowest = ticket
			}
		}
		return lowest.Member
	}
	var counts [memberCount * memberCount]float64
	for pair := range uint64(pairCount) {
		counts[drawWinner(2*pair)*memberCount+drawWinner(2*pair+1)]++
	}
	statistic, expected := 0.0, float64(pairCount/len(counts))
	for _, count := range counts {
		statistic += (count - expected) * (count - expected) / expected
	}
	if statistic > criticalValue {
		t.Errorf("the counts %v have the statistic %.1f, expected at most %.1f", counts, statistic, criticalValue)
	}
}
