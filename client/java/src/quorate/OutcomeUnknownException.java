package quorate;

import java.io.IOException;

/** A publish that may or may not be delivered. To find out, publish the same content again with getId(). */
public final class OutcomeUnknownException extends IOException {
    private static final long serialVersionUID = 1;

    private final String id;

    OutcomeUnknownException(String id, IOException cause) {
        super("the outcome of id " + Json.formatValue(id) + " is unknown: " + cause.getMessage(), cause);
        this.id = id;
    }

    /** Returns the id of the attempts, which may be a generated one. */
    public String getId() {
        return id;
    }
}
