package chain

// PostdatedSequenceCount bounds the sequences of a sender that are above both the last sequence floor and the time.
// Only a recovery during which more than f sources were ahead has such. The next one waits for that many microseconds, 10 minutes.
const PostdatedSequenceCount = 600_000_000
