package quorate;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;

/** Calls one node. It is thread-safe. An error response is a ProblemException. */
public final class Client {
    // Each exceeds the time for which a responsive node waits for its peers or its disk.
    private static final Duration TIME_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration PUBLISH_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(2);

    private final Transport transport;
    private final Duration retryTimeout;
    /** Is that of the token, once a refusal has named it. */
    private volatile String idPrefix = "";

    /** Retries a publish for 30 s, and trusts the default certificates. It opens no connection. */
    public Client(String url, String token) {
        this(url, token, Duration.ofSeconds(30), null);
    }

    /** After retryTimeout, a publish makes no further attempt. sslContext is null for the default. */
    public Client(String url, String token, Duration retryTimeout, SSLContext sslContext) {
        this.transport = new Transport(url, token, sslContext == null ? null : sslContext.getSocketFactory());
        this.retryTimeout = retryTimeout;
    }

    Transport getTransport() {
        return transport;
    }

    /**
     * Returns the bulletin once it is delivered, or the first one with its id. It retries with that id, a generated one by default.
     * Any exception but OutcomeUnknownException means that this call has published nothing.
     */
    public Bulletin publishBulletin(Content content) throws IOException {
        return publishBulletin(content, null);
    }

    /** Has the node drop the bulletin, with the code "expired", unless its interval ends by notAfter. That is null for no deadline. */
    public Bulletin publishBulletin(Content content, Instant notAfter) throws IOException {
        if (!content.id().isEmpty()) {
            return postWithRetries(content, notAfter);
        }
        try {
            return postWithRetries(content.withId(idPrefix + UUID.randomUUID()), notAfter);
        } catch (ProblemException problem) {
            if (problem.getIdPrefix().isEmpty()) {
                throw problem;
            }
            idPrefix = problem.getIdPrefix();
        }
        return postWithRetries(content.withId(idPrefix + UUID.randomUUID()), notAfter);
    }

    private Bulletin postWithRetries(Content content, Instant notAfter) throws IOException {
        Map<String, Object> form = content.encodeJson();
        if (notAfter != null) {
            form.put("not_after", Query.TIME_FORMAT.format(notAfter));
        }
        byte[] body = Json.formatValue(form).getBytes(StandardCharsets.UTF_8);
        long startTime = System.nanoTime();
        boolean mayBeAccepted = false;
        for (int retryIndex = 0; true; retryIndex++) {
            HttpURLConnection request = null;
            try {
                request = transport.connectPost("/v1/bulletins", PUBLISH_TIMEOUT, body);
                return transport.sendPost(request, body, Bulletin::decodeJson);
            } catch (IOException error) {
                // A refusal says nothing about earlier attempts, unless the node has settled them for its answer.
                ProblemException problem = error instanceof ProblemException ? (ProblemException) error : null;
                mayBeAccepted |= problem == null ? request != null : !problem.isRefusal();
                boolean isOverdue = Duration.ofNanos(System.nanoTime() - startTime).compareTo(retryTimeout) >= 0;
                if (isOverdue || !Transport.isTransient(error) || Thread.currentThread().isInterrupted()) {
                    boolean isSettled = problem != null && problem.isSettled();
                    throw mayBeAccepted && !isSettled ? new OutcomeUnknownException(content.id(), error) : error;
                }
            }
            Transport.waitForRetry(retryIndex);
        }
    }

    /** Returns the page of query that pageToken names. The first page has an empty token. Check lost of the last one. */
    public Page getPage(Query query, String pageToken) throws IOException {
        String target = "/v1/bulletins" + query.withParameter("page_token", pageToken);
        return transport.readJson(transport.createRequest(target, SEARCH_TIMEOUT), Page::decodeJson);
    }

    /** Passes all matches to consumer, and then throws LossException if a gap may have had more. */
    public void searchBulletins(Query query, Consumer<Bulletin> consumer) throws IOException {
        Page page = null;
        do {
            page = getPage(query, page == null ? "" : page.nextPageToken());
            page.bulletins().forEach(consumer);
        } while (!page.nextPageToken().isEmpty());
        if (!page.lost().isEmpty()) {
            throw new LossException(page.lost());
        }
    }

    /** Returns an interval that contained the true time at some instant during the call. */
    public Interval getTime() throws IOException {
        return transport.readJson(transport.createRequest("/v1/time", TIME_TIMEOUT), Interval::decodeJson);
    }
}
