package quorate;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;

/** The parameters of a search. It is immutable. A subscription takes only a sender, topics, a topic prefix, a key and a from time. */
public final class Query {
    /** Selects all bulletins, in the node's delivery order. */
    public static final Query ALL = new Query("", false);

    /** Always has a fraction, since a to_time without one names its whole second. */
    static final DateTimeFormatter TIME_FORMAT = new DateTimeFormatterBuilder().appendInstant(9).toFormatter();

    private final String encoded;
    private final boolean omitsSequences;

    private Query(String encoded, boolean omitsSequences) {
        this.encoded = encoded;
        this.omitsSequences = omitsSequences;
    }

    /** Selects the bulletins of a member. */
    public Query withSender(String name) {
        return withParameter("sender", name);
    }

    /** Adds one of the topics that match. */
    public Query withTopic(String topic) {
        return withParameter("topic", topic);
    }

    /** Adds the topics that start with prefix. */
    public Query withTopicPrefix(String prefix) {
        return withParameter("topic_prefix", prefix);
    }

    /** Selects by the header named "key". */
    public Query withKey(String key) {
        return withParameter("key", key);
    }

    /** Selects the intervals that end at or after instant. */
    public Query withFromTime(Instant instant) {
        return withParameter("from_time", TIME_FORMAT.format(instant));
    }

    /** Selects the intervals that start at or before instant. */
    public Query withToTime(Instant instant) {
        return withParameter("to_time", TIME_FORMAT.format(instant));
    }

    /** Selects by id. */
    public Query withId(String id) {
        return withParameter("id", id);
    }

    /** Selects the bulletins that refer to ref. */
    public Query withRef(Ref ref) {
        return withParameter("ref", ref.sender() + ":" + ref.sequence());
    }

    /** Sorts by the end of the interval, then the sender, then the sequence. */
    public Query withTimeOrder(boolean isDescending) {
        return withParameter("order", isDescending ? "time_desc" : "time");
    }

    /** Keeps only each key's last match in time order. */
    public Query withLatestPerKey() {
        return withParameter("latest_per_key", "true");
    }

    /** Makes withLatestPerKey ignore the intervals that end after instant. */
    public Query withAsOf(Instant instant) {
        return withParameter("as_of", TIME_FORMAT.format(instant));
    }

    /** Bounds the bulletins of one page. */
    public Query withPageSize(int count) {
        return withParameter("limit", Integer.toString(count));
    }

    Query withParameter(String name, String value) {
        if (value.isEmpty()) {
            return this;
        }
        String item = name + "=" + URLEncoder.encode(Content.requireUnicode(name, value), StandardCharsets.UTF_8);
        return new Query(encoded + (encoded.isEmpty() ? "?" : "&") + item, omitsSequences || !"sender".equals(name));
    }

    /** Returns whether the query can select a sender's bulletin without selecting the previous one. */
    boolean omitsSequences() {
        return omitsSequences;
    }

    /** Returns the query string of a URL. */
    @Override
    public String toString() {
        return encoded;
    }
}
