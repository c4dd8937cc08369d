package quorate;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** A gap from a restore of the whole group, which may have had bulletins. */
public final class LossException extends IOException {
    private static final long serialVersionUID = 1;

    private final TreeMap<String, Long> lost;

    LossException(Map<String, Long> lost) {
        super("the group may have lost bulletins at a restore from backups: it has skipped the sequences up to " + Json.formatValue(lost));
        this.lost = new TreeMap<>(lost);
    }

    /** Returns the gap's last sequence for each sender. */
    public Map<String, Long> getLost() {
        return Map.copyOf(lost);
    }
}
