package quorate;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** Makes the requests to one node, with HttpURLConnection since that has a timeout for each read. It follows no redirect. */
final class Transport {
    private static final int MAX_PROBLEM_SIZE = 64 << 10;
    private static final int WRITE_CHUNK_SIZE = 64 << 10;
    private static final Executor WRITERS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "quorate-writer");
        thread.setDaemon(true);
        return thread;
    });

    private final String url;
    private final String token;
    /** Is null for the default. */
    private final SSLSocketFactory socketFactory;

    Transport(String url, String token, SSLSocketFactory socketFactory) {
        // URI finds no host in a name with an underscore, which URL and container networks accept.
        if (!url.matches("https?://[^?#]+") || URI.create(url.replace('_', 'x')).getHost() == null) {
            throw new IllegalArgumentException("url is " + Json.formatValue(url) + ", expected http://HOST:PORT or https://HOST:PORT");
        } else if (!token.strip().matches("[ -~]+")) {
            throw new IllegalArgumentException(
                "token has " + token.length() + " characters, expected one non-empty ASCII line of the node's token file");
        }
        this.url = url.replaceFirst("/+$", "");
        this.token = token.strip();
        this.socketFactory = socketFactory;
    }

    String getUrl() {
        return url;
    }

    /** Returns whether the same request can succeed later. */
    static boolean isTransient(IOException error) {
        if (error instanceof ProblemException problem) {
            return problem.getStatus() == 429 || problem.getStatus() >= 500;
        }
        return !(error.getCause() instanceof CertificateException);
    }

    /** Sleeps for an exponentially growing delay with jitter, of up to one second. An interrupt ends it, and stays set. */
    static void waitForRetry(int retryIndex) {
        long delay = Math.min(20L << Math.min(retryIndex, 6), 1000);
        try {
            Thread.sleep(ThreadLocalRandom.current().nextLong(delay / 2, delay));
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
        }
    }

    static void checkInterrupt() throws InterruptedIOException {
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException("the thread is interrupted");
        }
    }

    /** Returns a GET request that is not connected. timeout bounds each wait. */
    HttpURLConnection createRequest(String target, Duration timeout) throws IOException {
        HttpURLConnection request = (HttpURLConnection) URI.create(url + target).toURL().openConnection();
        if (socketFactory != null && request instanceof HttpsURLConnection) {
            ((HttpsURLConnection) request).setSSLSocketFactory(socketFactory);
        }
        request.setInstanceFollowRedirects(false);
        request.setUseCaches(false);
        request.setConnectTimeout((int) timeout.toMillis());
        request.setReadTimeout((int) timeout.toMillis());
        request.setRequestProperty("Authorization", "Bearer " + token);
        request.setRequestProperty("Accept", "*/*");
        return request;
    }

    /** Returns a connected POST request that has sent nothing. Its fixed length keeps Java from repeating it unnoticed. */
    HttpURLConnection connectPost(String target, Duration timeout, byte[] body) throws IOException {
        HttpURLConnection request = createRequest(target, timeout);
        request.setDoOutput(true);
        request.setFixedLengthStreamingMode(body.length);
        request.setRequestProperty("Content-Type", "application/json");
        request.connect();
        return request;
    }

    <T> T sendPost(HttpURLConnection request, byte[] body, Function<Json, T> decode) throws IOException {
        OutputStream output = request.getOutputStream();
        for (int offset = 0; offset < body.length; offset += WRITE_CHUNK_SIZE) {
            writeChunk(request, output, Arrays.copyOfRange(body, offset, Math.min(offset + WRITE_CHUNK_SIZE, body.length)));
        }
        output.close();
        return readJson(request, decode);
    }

    /** Applies the read timeout of request to a write. Another thread writes, since even closing a TLS socket waits for a blocked write. */
    private void writeChunk(HttpURLConnection request, OutputStream output, byte[] chunk) throws IOException {
        try {
            CompletableFuture.runAsync(() -> {
                try {
                    output.write(chunk);
                    output.flush();
                } catch (IOException error) {
                    throw new CompletionException(error);
                }
            }, WRITERS).orTimeout(request.getReadTimeout(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException failure) {
            WRITERS.execute(request::disconnect);
            throw failure.getCause() instanceof IOException error ? error
                : new IOException(url + ": the write of the request has failed: " + failure.getCause(), failure.getCause());
        }
    }

    <T> T readJson(HttpURLConnection request, Function<Json, T> decode) throws IOException {
        try (InputStream body = openBody(request)) {
            return decodeText(new String(body.readAllBytes(), StandardCharsets.UTF_8), decode);
        }
    }

    <T> T decodeText(String text, Function<Json, T> decode) throws IOException {
        try {
            return decode.apply(Json.parseText(text));
        } catch (IllegalArgumentException | DateTimeException cause) {
            throw new IOException(url + ": the response is truncated, or not from a quorate node: " + cause.getMessage(), cause);
        }
    }

    /** Returns the body of a successful response. */
    InputStream openBody(HttpURLConnection request) throws IOException {
        int status = request.getResponseCode();
        if (status < 300) {
            return request.getInputStream();
        }
        try (InputStream body = request.getErrorStream()) {
            Json form = Json.parseText(body == null ? "" : new String(body.readNBytes(MAX_PROBLEM_SIZE), StandardCharsets.UTF_8));
            throw new ProblemException(url, status, form.getMember("code").getString(), form.getMember("detail").getString(),
                form.getMember("id_prefix").getString());
        } catch (IllegalArgumentException notJson) {
            // Java discards the body of a 401 to a request with a fixed length.
            throw status == HttpURLConnection.HTTP_UNAUTHORIZED
                ? new ProblemException(url, status, "unauthorized", "the token is unknown or has expired", "")
                : new ProblemException(url, status, "", "the response is not from a quorate node", "");
        }
    }
}
