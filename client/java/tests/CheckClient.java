import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import quorate.Bulletin;
import quorate.Client;
import quorate.Content;
import quorate.Interval;
import quorate.OutcomeUnknownException;
import quorate.Page;
import quorate.Position;
import quorate.ProblemException;
import quorate.Query;
import quorate.Ref;
import quorate.Subscription;

/** Tests against a running cluster. `go test ./acceptance -run LanguageClients` starts one, and sets the environment variables. */
public final class CheckClient {
    private static final String URL = System.getenv("QUORATE_URL");
    private static final String TOKEN = System.getenv("QUORATE_TOKEN");
    /** Has the id prefix "desk-". */
    private static final String DESK_TOKEN = System.getenv("DESK_TOKEN");
    /** Drops the responses to the first two publishes of each id. */
    private static final String LOSSY_URL = System.getenv("LOSSY_URL");
    /** Refuses connections. */
    private static final String CLOSED_URL = System.getenv("CLOSED_URL");
    private static final Client CLIENT = new Client(URL, TOKEN);

    private CheckClient() { }

    /** Throws at the first failure. */
    public static void main(String[] arguments) throws IOException, GeneralSecurityException {
        testPublishKeepsContentAndIsIdempotent();
        testLostResponsesPublishOnce();
        testSubscriptionContinuesAfterTheState();
        testSubscriptionGetsAnOmittedChecksum();
        testPermanentRefusalsEndASubscription();
        testOnlyATrustedCertificateIsAccepted();
        testStalledWriteTimesOut();
        testInvalidArgumentsAreRefused();
    }

    private static void testPublishKeepsContentAndIsIdempotent() throws IOException {
        String key = "\u00e9\ud83d\ude00\u2028\n";
        Ref ref = new Ref("node-1", 1_800_000_000_000_001L);
        for (Content bare : List.of(new Content(""), new Content(new byte[] {-1, 0}), new Content(key + "\r\t\"\\/"))) {
            Interval before = CLIENT.getTime();
            Content content = bare.withTopic("a&b +\"\\").withHeaders(Map.of("key", key)).withRefs(ref);
            Bulletin bulletin = CLIENT.publishBulletin(content);
            String id = bulletin.content().id();
            Instant latest = bulletin.interval().latest();
            checkEqual(bulletin.content(), content.withId(id));
            checkEqual(before.earliest().isAfter(latest) || bulletin.interval().earliest().isAfter(CLIENT.getTime().latest()), false);
            checkEqual(CLIENT.publishBulletin(bulletin.content()), bulletin);
            Query query = Query.ALL.withTopic(content.topic()).withKey(key).withRef(ref).withId(id);
            checkEqual(listBulletins(query.withFromTime(latest)), List.of(bulletin));
            checkEqual(listBulletins(query.withFromTime(latest.plusNanos(1))), List.of());
            checkProblem("id_conflict", () -> CLIENT.publishBulletin(new Content("other").withId(id)));
            checkProblem("expired", () -> CLIENT.publishBulletin(content, before.earliest()));
        }
        checkEqual(new Client(URL, DESK_TOKEN).publishBulletin(new Content("desk")).content().id().startsWith("desk-"), true);
        checkProblem("unauthorized", () -> new Client(URL, "wrong").publishBulletin(new Content("x")));
    }

    private static void testLostResponsesPublishOnce() throws IOException {
        Content content = new Content("x").withTopic("lossy");
        Client singleAttempt = new Client(LOSSY_URL, TOKEN, Duration.ZERO, null);
        String id = requireException(OutcomeUnknownException.class, () -> singleAttempt.publishBulletin(content)).getId();
        Bulletin first = CLIENT.publishBulletin(content.withId(id));
        List<Bulletin> expected = List.of(first, new Client(LOSSY_URL, TOKEN).publishBulletin(content));
        checkEqual(listBulletins(Query.ALL.withTopic("lossy").withPageSize(1)), expected);
        requireException(ConnectException.class, () -> new Client(CLOSED_URL, TOKEN, Duration.ZERO, null).publishBulletin(content));
    }

    private static void testSubscriptionContinuesAfterTheState() throws IOException {
        Query query = Query.ALL.withTopicPrefix("state");
        Content content = new Content("x").withTopic("state").withHeaders(Map.of("key", "XYZ"));
        CLIENT.publishBulletin(content);
        CLIENT.publishBulletin(content);
        Page page = CLIENT.getPage(query.withLatestPerKey(), "");
        checkEqual(page.bulletins(), listBulletins(query.withTimeOrder(true)).subList(0, 1));
        Position position = page.position().orElseThrow();
        List<Client> clients = List.of(new Client(CLOSED_URL, TOKEN), new Client(URL, "wrong"), CLIENT);
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            Bulletin expected = CLIENT.publishBulletin(content);
            try (Subscription subscription = new Subscription(clients, query, position)) {
                checkEqual(readBulletin(subscription), expected);
                position = Position.parseJson(subscription.getPosition().formatJson());
            }
        }
    }

    private static void testSubscriptionGetsAnOmittedChecksum() throws IOException {
        Bulletin bulletin = CLIENT.publishBulletin(new Content("x"));
        Position position = new Position("", Map.of(bulletin.sender(), bulletin.sequence()), Map.of());
        try (Subscription subscription = new Subscription(List.of(CLIENT), Query.ALL.withTopicPrefix("unused"), position)) {
            subscription.readEvent();
            long expected = Long.parseLong(bulletin.digest().substring(0, 12), 16);
            checkEqual(subscription.getPosition().checksums(), Map.of(bulletin.sender(), expected));
        }
    }

    private static void testPermanentRefusalsEndASubscription() throws IOException {
        Bulletin bulletin = CLIENT.publishBulletin(new Content("x"));
        Client unauthorized = new Client(URL, "wrong");
        checkProblem("unauthorized", () -> readBulletin(new Subscription(List.of(unauthorized, unauthorized), Query.ALL, Position.START)));
        Position otherRecord = new Position("", Map.of(bulletin.sender(), bulletin.sequence()), Map.of(bulletin.sender(), 1L));
        for (Position position : List.of(new Position("0".repeat(64), Map.of(), Map.of()), otherRecord)) {
            checkProblem("position_invalid", () -> readBulletin(new Subscription(List.of(CLIENT), Query.ALL, position)));
        }
    }

    private static SSLContext createTrustingContext() throws IOException, GeneralSecurityException {
        KeyStore certificates = KeyStore.getInstance(KeyStore.getDefaultType());
        certificates.load(null, null);
        try (InputStream file = new FileInputStream(System.getenv("CA_FILE"))) {
            certificates.setCertificateEntry("node", CertificateFactory.getInstance("X.509").generateCertificate(file));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(certificates);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }

    private static void testOnlyATrustedCertificateIsAccepted() throws IOException, GeneralSecurityException {
        String url = System.getenv("TLS_URL");
        Client client = new Client(url, TOKEN, Duration.ofSeconds(30), createTrustingContext());
        Bulletin bulletin = client.publishBulletin(new Content("x").withTopic("tls"));
        try (Subscription subscription = new Subscription(List.of(client), Query.ALL.withTopic("tls"), Position.START)) {
            checkEqual(readBulletin(subscription), bulletin);
        }
        Subscription untrusted = new Subscription(List.of(new Client(url, TOKEN)), Query.ALL, Position.START);
        requireException(SSLHandshakeException.class, () -> readBulletin(untrusted));
    }

    /** The body exceeds the socket buffers. */
    private static void testStalledWriteTimesOut() throws IOException, GeneralSecurityException {
        Client client = new Client(System.getenv("TLS_URL") + "/stalled", TOKEN, Duration.ZERO, createTrustingContext());
        requireException(OutcomeUnknownException.class, () -> client.publishBulletin(new Content(new byte[16 << 20])));
    }

    private static void testInvalidArgumentsAreRefused() {
        requireException(IllegalArgumentException.class, () -> new Client("node:7001", TOKEN));
        new Client("http://desk_node:7001", TOKEN); // It sends nothing, and must not throw.
        requireException(IllegalArgumentException.class, () -> new Client(URL, "a\nb"));
        requireException(IllegalArgumentException.class, () -> new Content("\ud83d"));
        String valid = " {\"after\": {\"a\\u0062\\/\": 7}, \"other\": [1.5e3, null, true, {}]}";
        checkEqual(Position.parseJson(valid).after(), Map.of("ab/", 7L));
        List<String> invalidTexts = new ArrayList<>(List.of("{\"cursor\": \"x\"}", "[".repeat(100_000), valid + "x"));
        for (int length = 0; length < valid.length(); length++) {
            invalidTexts.add(valid.substring(0, length));
        }
        invalidTexts.forEach(text -> requireException(IllegalArgumentException.class, () -> Position.parseJson(text)));
    }

    private static List<Bulletin> listBulletins(Query query) throws IOException {
        List<Bulletin> bulletins = new ArrayList<>();
        CLIENT.searchBulletins(query, bulletins::add);
        return bulletins;
    }

    private static Bulletin readBulletin(Subscription subscription) throws IOException {
        Optional<Bulletin> bulletin = Optional.empty();
        while (bulletin.isEmpty()) {
            bulletin = subscription.readEvent().bulletin();
        }
        return bulletin.get();
    }

    private static void checkEqual(Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new AssertionError("value is " + actual + ", expected " + expected);
        }
    }

    private static void checkProblem(String expectedCode, Callable<?> action) {
        checkEqual(requireException(ProblemException.class, action).getCode(), expectedCode);
    }

    private static <T extends Exception> T requireException(Class<T> type, Callable<?> action) {
        try {
            throw new AssertionError("result is " + action.call() + ", expected " + type);
        } catch (Exception actual) {
            if (!type.isInstance(actual)) {
                throw new AssertionError("expected " + type, actual);
            }
            return type.cast(actual);
        }
    }
}
