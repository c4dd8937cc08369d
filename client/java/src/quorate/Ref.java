package quorate;

/** The name of a bulletin. */
public record Ref(String sender, long sequence) {
    static Ref decodeJson(Json form) {
        return new Ref(form.getMember("sender").getString(), form.getMember("sequence").getLong());
    }
}
