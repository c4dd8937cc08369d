package quorate;

import java.util.Optional;

/** A bulletin, or only progress. isLive is false while the node is unreachable, is behind or has no quorum. */
public record Event(Optional<Bulletin> bulletin, boolean isLive) { }
