package quorate;

import java.io.IOException;
import java.util.Set;

/** An error response. */
public final class ProblemException extends IOException {
    private static final long serialVersionUID = 1;
    /** Any server gives these before it acts. A proxy may give others after it has forwarded the request. */
    private static final Set<Integer> REFUSAL_STATUSES = Set.of(301, 307, 308, 400, 401, 403, 404, 405, 413, 429);
    private static final Set<String> UNAVAILABLE_CODES = Set.of("no_quorum", "time_unavailable", "catching_up", "storage_unavailable");

    private final int status;
    private final String code;
    private final String idPrefix;

    ProblemException(String url, int status, String code, String detail, String idPrefix) {
        super(url + ": HTTP " + status + " " + Json.formatValue(code) + ": " + Json.formatValue(detail));
        this.status = status;
        this.code = code;
        this.idPrefix = idPrefix;
    }

    /** Returns the HTTP status. */
    public int getStatus() {
        return status;
    }

    /** Returns the API's stable code, or an empty string if the response is not from a node. */
    public String getCode() {
        return code;
    }

    /** Returns that of the token if a publish has violated it, or else an empty string. */
    String getIdPrefix() {
        return idPrefix;
    }

    /** Returns whether the node has settled all attempts with the id for this answer. */
    boolean isSettled() {
        return "expired".equals(code) || "id_conflict".equals(code);
    }

    /** Returns whether the node has certainly not accepted the request. */
    boolean isRefusal() {
        return isSettled() || REFUSAL_STATUSES.contains(status) || UNAVAILABLE_CODES.contains(code);
    }
}
