package quorate;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A parsed JSON value, or null for an absent member. Invalid text or a wrong type causes an IllegalArgumentException. */
record Json(Object value) {
    static Json parseText(String text) {
        Parser parser = new Parser(text);
        Json parsed = parser.readValue(0);
        if (parser.skipWhitespace() != text.length()) {
            throw parser.newError("the end");
        }
        return parsed;
    }

    /** Formats nested maps, lists, strings and numbers as ASCII, so that the node sees an unpaired surrogate and refuses it. */
    static String formatValue(Object value) {
        if (value instanceof Map<?, ?> members) {
            return members.entrySet().stream().map(member -> formatValue(member.getKey()) + ":" + formatValue(member.getValue()))
                .sorted().collect(Collectors.joining(",", "{", "}"));
        } else if (value instanceof List<?> items) {
            return items.stream().map(Json::formatValue).collect(Collectors.joining(",", "[", "]"));
        } else if (!(value instanceof String)) {
            return value.toString();
        }
        StringBuilder quoted = new StringBuilder("\"");
        for (char unit : value.toString().toCharArray()) {
            if (unit < ' ' || unit > '~' || unit == '"' || unit == '\\') {
                quoted.append(String.format("\\u%04x", (int) unit));
            } else {
                quoted.append(unit);
            }
        }
        return quoted.append('"').toString();
    }

    boolean isPresent() {
        return value != null;
    }

    Json getMember(String name) {
        Object member = requireType(Map.class).get(name);
        return member == null ? new Json(null) : (Json) member;
    }

    /** Returns an empty string if the value is absent. */
    String getString() {
        return isPresent() ? requireType(String.class) : "";
    }

    long getLong() {
        return requireType(Long.class);
    }

    boolean getBoolean() {
        return requireType(Boolean.class);
    }

    /** Returns an empty list if the value is absent. */
    <T> List<T> decodeList(Function<Json, T> decodeItem) {
        List<?> items = isPresent() ? requireType(List.class) : List.of();
        return items.stream().map(item -> decodeItem.apply((Json) item)).toList();
    }

    /** Returns an empty map if the value is absent. */
    <T> Map<String, T> decodeMap(Function<Json, T> decodeValue) {
        Map<?, ?> members = isPresent() ? requireType(Map.class) : Map.of();
        return members.entrySet().stream().collect(
            Collectors.toUnmodifiableMap(member -> (String) member.getKey(), member -> decodeValue.apply((Json) member.getValue())));
    }

    private <T> T requireType(Class<T> type) {
        if (!type.isInstance(value)) {
            throw new IllegalArgumentException("JSON value is " + (isPresent() ? "of another type" : "absent") + ", expected " + type);
        }
        return type.cast(value);
    }

    private static final class Parser {
        private static final int MAX_DEPTH = 64;
        private static final Pattern LITERAL = Pattern.compile("true|false|null|-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?");
        private static final Pattern LONG = Pattern.compile("-?\\d{1,18}");

        private final String text;
        private int index;

        Parser(String text) {
            this.text = text;
        }

        IllegalArgumentException newError(String expected) {
            return new IllegalArgumentException("JSON is invalid at index " + index + ", expected " + expected);
        }

        int skipWhitespace() {
            while (index < text.length() && " \t\r\n".indexOf(text.charAt(index)) >= 0) {
                index++;
            }
            return index;
        }

        private boolean consumeToken(char token) {
            boolean isNext = skipWhitespace() < text.length() && text.charAt(index) == token;
            index += isNext ? 1 : 0;
            return isNext;
        }

        private void requireToken(char token) {
            if (!consumeToken(token)) {
                throw newError(String.valueOf(token));
            }
        }

        private char readCharacter() {
            if (index == text.length()) {
                throw newError("the end of a string");
            }
            return text.charAt(index++);
        }

        Json readValue(int depth) {
            if (depth > MAX_DEPTH) {
                throw newError("at most " + MAX_DEPTH + " nested values");
            } else if (consumeToken('"')) {
                return new Json(readString());
            } else if (consumeToken('[')) {
                List<Json> items = new ArrayList<>();
                readItems(']', () -> items.add(readValue(depth + 1)));
                return new Json(items);
            } else if (consumeToken('{')) {
                Map<String, Json> members = new LinkedHashMap<>();
                readItems('}', () -> {
                    requireToken('"');
                    String name = readString();
                    requireToken(':');
                    members.put(name, readValue(depth + 1));
                });
                return new Json(members);
            }
            return new Json(readLiteral());
        }

        private void readItems(char endToken, Runnable readItem) {
            if (!consumeToken(endToken)) {
                do {
                    readItem.run();
                } while (consumeToken(','));
                requireToken(endToken);
            }
        }

        private Object readLiteral() {
            Matcher matcher = LITERAL.matcher(text).region(index, text.length());
            if (!matcher.lookingAt()) {
                throw newError("a value");
            }
            index = matcher.end();
            String literal = matcher.group();
            if (LONG.matcher(literal).matches()) {
                return Long.valueOf(literal);
            } else if ("true".equals(literal) || "false".equals(literal)) {
                return Boolean.valueOf(literal);
            }
            return "null".equals(literal) ? null : new BigDecimal(literal);
        }

        /** Reads the rest of a string, after its opening quote. */
        private String readString() {
            StringBuilder result = new StringBuilder();
            for (char unit = readCharacter(); unit != '"'; unit = readCharacter()) {
                result.append(unit == '\\' ? readEscape() : unit);
            }
            return result.toString();
        }

        private char readEscape() {
            char letter = readCharacter();
            int escapeIndex = "\"\\/bfnrt".indexOf(letter);
            if (escapeIndex >= 0) {
                return "\"\\/\b\f\n\r\t".charAt(escapeIndex);
            } else if (letter != 'u' || index + 4 > text.length()) {
                throw newError("an escape");
            }
            index += 4;
            return (char) HexFormat.fromHexDigits(text, index - 4, index);
        }
    }
}
