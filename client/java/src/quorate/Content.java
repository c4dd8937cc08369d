package quorate;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a sender publishes. It is immutable. An absent id or topic is empty. */
public record Content(byte[] body, String id, String topic, Map<String, String> headers, List<Ref> refs) {
    /** Copies the arguments. */
    public Content {
        body = body.clone();
        headers = Map.copyOf(headers);
        refs = List.copyOf(refs);
    }

    /** Has only a body. */
    public Content(byte[] body) {
        this(body, "", "", Map.of(), List.of());
    }

    /** Has only a body, the UTF-8 of text. */
    public Content(String text) {
        this(requireUnicode("body", text).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns a copy with the id, which makes a publish idempotent for its sender. */
    public Content withId(String value) {
        return new Content(body, value, topic, headers, refs);
    }

    /** Returns a copy with the topic. */
    public Content withTopic(String value) {
        return new Content(body, id, value, headers, refs);
    }

    /** Returns a copy with the headers. The one named "key" says what the bulletin is about. */
    public Content withHeaders(Map<String, String> value) {
        return new Content(body, id, topic, value, refs);
    }

    /** Returns a copy with the references. */
    public Content withRefs(Ref... value) {
        return new Content(body, id, topic, headers, List.of(value));
    }

    @Override
    public byte[] body() {
        return body.clone();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Content content && Arrays.equals(body, content.body) && id.equals(content.id)
            && topic.equals(content.topic) && headers.equals(content.headers) && refs.equals(content.refs);
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.hashCode(body), id, topic, headers, refs);
    }

    /** Refuses an unpaired surrogate, which Java's encoders would replace. */
    static String requireUnicode(String name, String text) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw new IllegalArgumentException(name + " has an unpaired surrogate, expected Unicode text");
        }
        return text;
    }

    Map<String, Object> encodeJson() {
        List<?> refForms = refs.stream().map(ref -> Map.<String, Object>of("sender", ref.sender(), "sequence", ref.sequence())).toList();
        return new HashMap<>(Map.of(
            "body_base64", Base64.getEncoder().encodeToString(body), "id", id, "topic", topic, "headers", headers, "refs", refForms));
    }

    static Content decodeJson(Json form) {
        Json text = form.getMember("body");
        return new Content(
            text.isPresent() ? text.getString().getBytes(StandardCharsets.UTF_8)
                : Base64.getDecoder().decode(form.getMember("body_base64").getString()),
            form.getMember("id").getString(), form.getMember("topic").getString(),
            form.getMember("headers").decodeMap(Json::getString), form.getMember("refs").decodeList(Ref::decodeJson));
    }
}
