package quorate;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Returns each bulletin after a position that a query selects once, and each sender's in order. It takes the next client when one fails
 * or is not live. It is not thread-safe: interrupt the thread to end readEvent, which takes up to 10 s.
 */
public final class Subscription implements AutoCloseable {
    private static final System.Logger LOGGER = System.getLogger("quorate");
    /** A node sends a progress line more often. */
    private static final Duration STREAM_TIMEOUT = Duration.ofSeconds(10);
    /** This many progress lines that are not live cause a failover. The first one can precede the confirmation of the position. */
    private static final int MAX_STALE_COUNT = 2;
    private static final int CHECKSUM_DIGIT_COUNT = 12;
    private static final Pattern CHECKSUM_ITEM = Pattern.compile("([^,:]+):([0-9]{1,15})");

    private final List<Client> clients;
    private final Query query;
    private final Map<String, Long> after;
    private final Map<String, Long> checksums;
    private final Map<String, Long> lost = new HashMap<>();
    private String cluster;

    private int clientIndex;
    /** Counts the failures since a node was live. */
    private int failureCount;
    /** Counts the last failures that were not transient. */
    private int refusalCount;
    /** Once a node has answered, a foreign response is an outage behind a proxy, and no wrong URL. */
    private boolean hasAnswer;

    // The state of the connection. request and reader are null without one.
    private HttpURLConnection request;
    private BufferedReader reader;
    private boolean isLive;
    private boolean omitsSequences;
    private int staleCount;

    /** Opens no connection. The tokens of clients must have the same read topics. */
    public Subscription(List<Client> clients, Query query, Position position) {
        if (clients.isEmpty()) {
            throw new IllegalArgumentException("clients is empty, expected at least one");
        }
        this.clients = List.copyOf(clients);
        this.query = query;
        this.cluster = position.cluster();
        this.after = new HashMap<>(position.after());
        this.checksums = new HashMap<>(position.checksums());
    }

    /** Returns the position right after the last event. */
    public Position getPosition() {
        return new Position(cluster, after, checksums);
    }

    /**
     * Waits for a bulletin or progress. Each failure is logged, and returns an event that is not live. It throws
     * LossException at a gap until acceptLoss is called, and the last exception once every node has refused permanently.
     */
    public Event readEvent() throws IOException {
        lost.clear();
        Event event = null;
        while (event == null) {
            Transport.checkInterrupt();
            try {
                event = readLine(clients.get(clientIndex).getTransport());
            } catch (IOException error) {
                failOver(error);
                return new Event(Optional.empty(), false);
            }
            if (!lost.isEmpty()) {
                close();
                throw new LossException(lost);
            }
        }
        hasAnswer = true;
        refusalCount = 0;
        if (event.isLive()) { // A bulletin is no proof that its node is live.
            failureCount = 0;
            staleCount = 0;
        } else if (event.bulletin().isEmpty()) {
            staleCount++;
        }
        return event;
    }

    /** Moves the position past the gaps of the last LossException. */
    public void acceptLoss() {
        lost.forEach((sender, sequence) -> advancePosition(sender, sequence, 0));
        lost.clear();
    }

    /** Closes the connection. A later readEvent opens another. */
    @Override
    public void close() {
        if (request != null) {
            request.disconnect();
        }
        request = null;
        reader = null;
        isLive = false;
        staleCount = 0;
    }

    private void failOver(IOException error) throws IOException {
        close();
        String url = clients.get(clientIndex).getTransport().getUrl();
        clientIndex = (clientIndex + 1) % clients.size();
        failureCount++;
        boolean isForeign = error instanceof ProblemException problem && problem.getCode().isEmpty();
        refusalCount = Transport.isTransient(error) || isForeign && hasAnswer ? 0 : refusalCount + 1;
        if (refusalCount >= clients.size()) {
            throw error;
        }
        LOGGER.log(System.Logger.Level.WARNING, "the subscription reconnects after a failure of {0}: {1}", url, error);
        if (failureCount % clients.size() == 0) {
            Transport.waitForRetry(failureCount / clients.size() - 1);
        }
    }

    private static String formatPerSender(Map<String, Long> values) {
        return values.entrySet().stream().filter(item -> item.getValue() != 0).map(item -> item.getKey() + ":" + item.getValue())
            .collect(Collectors.joining(","));
    }

    private void openStream(Transport transport) throws IOException {
        Query parameters = query.withParameter("after", formatPerSender(after)).withParameter("cluster", cluster);
        request = transport.createRequest("/v1/stream" + parameters, STREAM_TIMEOUT);
        request.setRequestProperty("Quorate-Checksums", formatPerSender(checksums));
        reader = new BufferedReader(new InputStreamReader(transport.openBody(request), StandardCharsets.UTF_8));
        cluster = cluster.isEmpty() ? Objects.requireNonNullElse(request.getHeaderField("Quorate-Cluster"), "") : cluster;
        // The response has the checksums that the position lacks, as one from a search does.
        CHECKSUM_ITEM.matcher(Objects.requireNonNullElse(request.getHeaderField("Quorate-Checksums"), "")).results()
            .filter(item -> after.containsKey(item.group(1))).forEach(item -> checksums.put(item.group(1), Long.valueOf(item.group(2))));
        omitsSequences = query.omitsSequences() || request.getHeaderField("Quorate-Filtered") != null;
    }

    /** Returns null for a bulletin that the position has passed, and at a gap. A truncated line is not valid JSON. */
    private Event readLine(Transport transport) throws IOException {
        if (staleCount >= MAX_STALE_COUNT && clients.size() > 1) {
            throw new IOException("the node is not live");
        } else if (reader == null) {
            openStream(transport);
        }
        String line = reader.readLine();
        if (line == null) {
            throw new IOException("the stream has ended");
        }
        return transport.decodeText(line, form -> {
            Json progress = form.getMember("progress");
            return progress.isPresent() ? applyProgress(progress) : applyBulletin(Bulletin.decodeJson(form));
        });
    }

    private Event applyProgress(Json progress) {
        lost.putAll(progress.getMember("lost").decodeMap(Json::getLong));
        lost.entrySet().removeIf(gap -> gap.getValue() <= after.getOrDefault(gap.getKey(), 0L));
        if (!lost.isEmpty()) {
            return null;
        }
        progress.getMember("passed").decodeMap(passed -> passed).forEach((sender, passed) ->
            advancePosition(sender, passed.getMember("sequence").getLong(), passed.getMember("checksum").getLong()));
        isLive = progress.getMember("live").getBoolean();
        return new Event(Optional.empty(), isLive);
    }

    private Event applyBulletin(Bulletin bulletin) {
        long previous = after.getOrDefault(bulletin.sender(), 0L);
        if (bulletin.sequence() <= previous) {
            return null;
        } else if (bulletin.sequence() != previous + 1 && !omitsSequences) {
            throw new IllegalArgumentException("the stream has sequence " + bulletin.sequence() + " of "
                + Json.formatValue(bulletin.sender()) + ", expected " + (previous + 1));
        }
        advancePosition(bulletin.sender(), bulletin.sequence(), HexFormat.fromHexDigitsToLong(bulletin.digest(), 0, CHECKSUM_DIGIT_COUNT));
        return new Event(Optional.of(bulletin), isLive);
    }

    /** A checksum of 0 is unknown. */
    private void advancePosition(String sender, long sequence, long checksum) {
        if (sequence > after.getOrDefault(sender, 0L)) {
            after.put(sender, sequence);
            checksums.put(sender, checksum);
        }
    }
}
