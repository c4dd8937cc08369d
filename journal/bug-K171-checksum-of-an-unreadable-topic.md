# K171: a stream confirms the checksum of an unreadable topic

A token with read topics gets no checksums, but the node compares those that it sends: the right one gets 200, a wrong one 410.

Neither small fix is right. Skipping the comparison for an unreadable record misses a rollback that has put such a record at the
subscriber's sequence. Refusing every checksum of an unreadable record invalidates the stored position of a token whose topics were narrowed.
