package dispersal

import "github.com/hillcrest-clearing/quorate/internal/dissemination"

// BuildRootTransfers returns the shard of block for each member but root. It requires IsFasterThanTree(len(block)).
func (c *Code) BuildRootTransfers(root int, block []byte) (transfers []dissemination.Transfer) {
	for member, data := range c.SplitBlock(root, block) {
		if member != root {
			transfers = append(transfers, dissemination.Transfer{To: member, Data: data})
		}
	}
	return transfers
}

// BuildForwardTransfers returns data, the encoding of shard, for each of its recipients.
func (c *Code) BuildForwardTransfers(shard *Shard, data []byte) (transfers []dissemination.Transfer) {
	for _, member := range c.ListRecipients(shard) {
		transfers = append(transfers, dissemination.Transfer{To: member, Data: data})
	}
	return transfers
}
