package quorate;

import java.time.Instant;

/** A closed range of times. */
public record Interval(Instant earliest, Instant latest) {
    static Interval decodeJson(Json form) {
        return new Interval(Instant.parse(form.getMember("earliest").getString()), Instant.parse(form.getMember("latest").getString()));
    }
}
