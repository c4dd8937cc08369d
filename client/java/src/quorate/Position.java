package quorate;

import java.util.HashMap;
import java.util.Map;

/**
 * A point in a stream, valid at every node of cluster under the same filters.
 * after has each sender's last consumed sequence, and checksums the first 48 bits of the digests of those records.
 */
public record Position(String cluster, Map<String, Long> after, Map<String, Long> checksums) {
    /** Precedes all bulletins. */
    public static final Position START = new Position("", Map.of(), Map.of());

    /** Copies the arguments. */
    public Position {
        after = Map.copyOf(after);
        checksums = Map.copyOf(checksums);
    }

    /** Returns the text to store. It has the format of the Go client's Position. */
    public String formatJson() {
        Map<String, Object> forms = new HashMap<>();
        checksums.forEach((sender, checksum) -> forms.put(sender, Map.of("sequence", after.get(sender), "checksum", checksum)));
        return Json.formatValue(Map.of("cluster", cluster, "after", after, "checksums", forms));
    }

    /** Parses a result of formatJson. */
    public static Position parseJson(String text) {
        return decodeJson(Json.parseText(text));
    }

    static Position decodeJson(Json form) {
        if (!form.getMember("after").isPresent()) {
            throw new IllegalArgumentException("position lacks the member after, expected each sender's last sequence");
        }
        Map<String, Long> after = form.getMember("after").decodeMap(Json::getLong);
        Map<String, Long> checksums = new HashMap<>();
        form.getMember("checksums").decodeMap(last -> last).forEach((sender, last) -> {
            if (after.getOrDefault(sender, -1L) == last.getMember("sequence").getLong()) {
                checksums.put(sender, last.getMember("checksum").getLong());
            }
        });
        return new Position(form.getMember("cluster").getString(), after, checksums);
    }
}
