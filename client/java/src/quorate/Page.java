package quorate;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A part of a search's result. overlappingKeys are the keys whose last two intervals overlap. position is where a subscription
 * continues after the whole result, if that is in time order. lost has the end of each sender's last gap that may have had a match.
 * nextPageToken is empty on the last page.
 */
public record Page(
    List<Bulletin> bulletins, List<String> overlappingKeys, Optional<Position> position, Map<String, Long> lost, String nextPageToken) {

    static Page decodeJson(Json form) {
        if (!form.getMember("bulletins").isPresent()) {
            throw new IllegalArgumentException("page lacks the member bulletins");
        }
        return new Page(form.getMember("bulletins").decodeList(Bulletin::decodeJson),
            form.getMember("overlapping_keys").decodeList(Json::getString),
            Optional.of(form.getMember("position")).filter(Json::isPresent).map(Position::decodeJson),
            form.getMember("lost").decodeMap(Json::getLong), form.getMember("next_page_token").getString());
    }
}
