package quorate;

/** The record of a delivered bulletin. It is identical at every honest node. */
public record Bulletin(String sender, long sequence, Content content, Interval interval, String digest) {
    static Bulletin decodeJson(Json form) {
        Ref name = Ref.decodeJson(form);
        return new Bulletin(name.sender(), name.sequence(), Content.decodeJson(form), Interval.decodeJson(form.getMember("interval")),
            form.getMember("digest").getString());
    }
}
