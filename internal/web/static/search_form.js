// @ts-check
// Turns the search form into query parameters.

/** A date, and optionally a 24-hour time with a zone. */
const TIME_PATTERN = /^(\d{4}-\d\d-\d\d)(?:[T ]+(\d\d:\d\d)(:\d\d(?:\.\d{1,9})?)? *(?:Z|UTC|([+-]\d\d:\d\d))?)?$/i;

/**
 * Returns text in RFC 3339. An end is the last second of the day or minute that text names, and the node includes all of that second.
 * @param {string} label
 * @param {string} text
 * @param {boolean} isEnd
 */
function parseTime(label, text, isEnd) {
  const [, date = "", minute = isEnd ? "23:59" : "00:00", second = isEnd ? ":59" : ":00", zone = "Z"] = TIME_PATTERN.exec(text) ?? [];
  const time = `${date}T${minute}${second}`;
  // Date accepts February 30 and 24:00, and changes them.
  if (Number.isNaN(Date.parse(time + zone)) || !new Date(`${time}Z`).toISOString().startsWith(time.slice(0, 19))) {
    throw new RangeError(`${label} is “${text}”, expected a date with an optional 24-hour time, such as 2027-01-06 14:30:05.`);
  }
  return time + zone;
}

/**
 * Throws a RangeError with a message for the user if a field is invalid.
 * @param {HTMLFormElement} form
 */
export function readParameters(form) {
  const fields = new FormData(form);
  const parameters = new URLSearchParams();
  for (const name of ["sender", "topic_prefix", "key", "id", "order", "latest_per_key"]) {
    if (fields.get(name)) parameters.set(name, String(fields.get(name)));
  }
  // Spaces around a topic are valid, but are more likely a result of copying.
  for (const topic of new Set(String(fields.get("topic")).split(/\r?\n/).flatMap((line) => [line, line.trim()]))) {
    if (topic) parameters.append("topic", topic);
  }
  const [ref, asOfText, fromText, toText] = ["ref", "as_of", "from_time", "to_time"].map((name) => String(fields.get(name)).trim());
  // The page shows a bulletin as "SENDER #SEQUENCE".
  if (ref) parameters.set("ref", ref.replace(/[\s:#]+/, ":"));
  if (asOfText && !parameters.has("latest_per_key")) throw new RangeError("“Latest as of” needs “Latest for each key” under Show.");
  if (asOfText) parameters.set("as_of", parseTime("Latest as of", asOfText, false));
  const from = fromText && parseTime("From", fromText, false);
  const to = toText && parseTime("To", toText, true);
  if (from && to && Date.parse(from) > Date.parse(to) + (to.includes(".") ? 0 : 999)) {
    throw new RangeError(`From (${fromText}) is after To (${toText}): swap them.`);
  }
  if (from) parameters.set("from_time", from);
  if (to) parameters.set("to_time", to);
  return parameters;
}

/**
 * Removes the white space around the values of parameters, and reports whether there was any.
 * A value of only white space stays, since a search without it would match everything. Topics have both forms already.
 * @param {URLSearchParams} parameters
 */
export function trimParameters(parameters) {
  const padded = [...parameters].filter(([name, value]) => name !== "topic" && value !== value.trim() && value.trim() !== "");
  for (const [name, value] of padded) {
    parameters.delete(name, value);
    parameters.append(name, value.trim());
  }
  return padded.length > 0;
}
