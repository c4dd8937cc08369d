import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import quorate.Bulletin;
import quorate.Client;
import quorate.Content;
import quorate.Event;
import quorate.LossException;
import quorate.Position;
import quorate.Query;
import quorate.Ref;
import quorate.Subscription;

/** Applies each bulletin whose topic starts with "halt" to an SQLite database exactly once. docs/consuming.md explains it. */
public final class HaltConsumer {
    private static final List<String> SCHEMA = List.of(
        "CREATE TABLE IF NOT EXISTS feed (id INTEGER PRIMARY KEY, position TEXT NOT NULL)",
        "CREATE TABLE IF NOT EXISTS bulletins (sender TEXT, sequence BIGINT, digest TEXT, body BLOB)",
        "CREATE TABLE IF NOT EXISTS instruments (key TEXT PRIMARY KEY, topic TEXT, latest BIGINT, sender TEXT, sequence BIGINT)",
        "CREATE TABLE IF NOT EXISTS corrections (sender TEXT, sequence BIGINT, corrected_sequence BIGINT)");

    /** Nodes deliver in different orders, so a bulletin replaces the state only if it is later in time order. */
    private static final String UPDATE_INSTRUMENT = "INSERT INTO instruments VALUES (?, ?, ?, ?, ?) ON CONFLICT (key) DO UPDATE "
        + "SET topic = excluded.topic, latest = excluded.latest, sender = excluded.sender, sequence = excluded.sequence "
        + "WHERE (excluded.latest, excluded.sender, excluded.sequence) > (instruments.latest, instruments.sender, instruments.sequence)";

    private final Connection database;

    private HaltConsumer(Connection database) {
        this.database = database;
    }

    /** Takes [--accept-loss] DATABASE URL=TOKEN_FILE... */
    public static void main(String[] arguments) throws IOException, SQLException {
        List<String> operands = new ArrayList<>(List.of(arguments));
        boolean acceptsLoss = operands.remove("--accept-loss");
        if (operands.size() < 2 || !operands.stream().skip(1).allMatch(node -> node.contains("="))) {
            throw new IllegalArgumentException("usage: HaltConsumer [--accept-loss] DATABASE URL=TOKEN_FILE...");
        }
        List<Client> clients = new ArrayList<>();
        for (String node : operands.subList(1, operands.size())) {
            String[] parts = node.split("=", 2);
            clients.add(new Client(parts[0], Files.readString(Path.of(parts[1])).strip().lines().findFirst().orElse("")));
        }
        try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + operands.get(0))) {
            database.setAutoCommit(false);
            new HaltConsumer(database).consumeFeed(clients, acceptsLoss);
        }
    }

    private void consumeFeed(List<Client> clients, boolean acceptsLoss) throws IOException, SQLException {
        String saved = loadPosition();
        try (Subscription subscription = new Subscription(clients, Query.ALL.withTopicPrefix("halt"), Position.parseJson(saved))) {
            while (true) {
                try {
                    Event event = subscription.readEvent();
                    String position = subscription.getPosition().formatJson();
                    if (!position.equals(saved)) {
                        commitEvent(event, saved, position);
                        saved = position;
                    }
                } catch (LossException loss) {
                    if (!acceptsLoss) {
                        throw loss;
                    }
                    subscription.acceptLoss();
                }
            }
        }
    }

    private String loadPosition() throws SQLException {
        for (String definition : SCHEMA) {
            executeUpdate(definition);
        }
        executeUpdate("INSERT INTO feed VALUES (1, ?) ON CONFLICT DO NOTHING", Position.START.formatJson());
        database.commit();
        try (Statement statement = database.createStatement(); ResultSet row = statement.executeQuery("SELECT position FROM feed")) {
            row.next();
            return row.getString(1);
        } finally {
            database.commit();
        }
    }

    /** One transaction has the bulletin's effects and the position after it. The comparison excludes a second consumer. */
    private void commitEvent(Event event, String saved, String position) throws SQLException {
        if (executeUpdate("UPDATE feed SET position = ? WHERE position = ?", position, saved) != 1) {
            throw new SQLException("another consumer has changed the position");
        } else if (event.bulletin().isPresent()) {
            applyBulletin(event.bulletin().get());
        }
        database.commit();
    }

    private void applyBulletin(Bulletin bulletin) throws SQLException {
        Content content = bulletin.content();
        String sender = bulletin.sender();
        executeUpdate("INSERT INTO bulletins VALUES (?, ?, ?, ?)", sender, bulletin.sequence(), bulletin.digest(), content.body());
        String key = content.headers().getOrDefault("key", "");
        if (!key.isEmpty()) {
            long latest = ChronoUnit.NANOS.between(Instant.EPOCH, bulletin.interval().latest());
            executeUpdate(UPDATE_INSTRUMENT, key, content.topic(), latest, sender, bulletin.sequence());
        }
        for (Ref ref : content.refs()) {
            // Any member can refer to any bulletin, also to one that does not exist yet.
            if (ref.sender().equals(sender) && ref.sequence() < bulletin.sequence()) {
                executeUpdate("INSERT INTO corrections VALUES (?, ?, ?)", sender, bulletin.sequence(), ref.sequence());
            }
        }
    }

    private int executeUpdate(String sql, Object... values) throws SQLException {
        try (PreparedStatement statement = database.prepareStatement(sql)) {
            for (int index = 0; index < values.length; index++) {
                statement.setObject(index + 1, values[index]);
            }
            return statement.executeUpdate();
        }
    }
}
