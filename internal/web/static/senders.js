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
