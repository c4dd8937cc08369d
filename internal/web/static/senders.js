// @ts-check
// The senders of all epochs.

/**
 * Returns the last delivered sequence of each current and former member, by name.
 * @param {NodeStatus} status
 * @returns {Map<string, number>}
 */
export function listLastSequences({ senders, former_sequences: formerSequences = {} }) {
  const sequences = new Map(senders.map((sender) => [sender.member, sender.delivered_sequence]));
  for (const [name, sequence] of Object.entries(formerSequences)) sequences.set(name, sequence);
  return sequences;
}

/**
 * Returns the number of delivered bulletins, which excludes the sequences in gaps.
 * It subtracts for each sender, since the sum of the sequences after a restore exceeds the precision of a number.
 * @param {NodeStatus} status
 */
export function countDeliveredBulletins(status) {
  let totalCount = 0;
  for (const [sender, lastSequence] of listLastSequences(status)) {
    const gaps = (status.gaps ?? []).filter((gap) => gap.sender === sender && gap.first_sequence <= lastSequence);
    totalCount += gaps.reduce((count, gap) => count - (Math.min(gap.last_sequence, lastSequence) - gap.first_sequence + 1), lastSequence);
  }
  return totalCount;
}
