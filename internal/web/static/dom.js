// @ts-check
// DOM construction. Strings become text nodes and are never parsed as markup.

/** Control characters other than tab and line feed, the line and paragraph separators, and the characters that reorder text. */
const INVISIBLE_CHARACTER = /[^\P{Cc}\t\n]|[\p{Zl}\p{Zp}\p{Bidi_Control}]/gu;

/**
 * Returns text with each invisible character replaced by its escape sequence. CRLF is a line end.
 * @param {string} text
 */
function escapeInvisibleCharacters(text) {
  return text.replaceAll("\r\n", "\n").replace(INVISIBLE_CHARACTER, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/**
 * Returns the element of index.html that has this id.
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`element #${id} is ${element}, expected ${type.name}`);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * @param {keyof HTMLElementTagNameMap} tagName
 * @param {string} className
 * @param {...(Node | string | undefined)} children Undefined ones are skipped.
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  for (const child of children) {
    if (child !== undefined) element.append(typeof child === "string" ? escapeInvisibleCharacters(child) : child);
  }
  return element;
}

/**
 * Returns an element for a member's text, which sets its own direction and does not reorder its neighbors.
 * @param {keyof HTMLElementTagNameMap} tagName
 * @param {string} className
 * @param {string} text
 */
export function createUserText(tagName, className, text) {
  return Object.assign(createElement(tagName, className, text), { dir: "auto" });
}

/**
 * Sets the text of element. Unchanged text is left in place, which keeps the user's selection.
 * @param {HTMLElement} element
 * @param {string} text
 */
export function setText(element, text) {
  const escaped = escapeInvisibleCharacters(text);
  if (element.textContent !== escaped) element.textContent = escaped;
}

/**
 * A segment ends after its last line feed, or else after its last space, or else after 2,048 code points.
 * The time to lay out a paragraph can be quadratic in its length.
 */
const TEXT_SEGMENT = /.{1,2048}$|.{0,2047}\n|.{0,2047} |.{2048}/gsu;

/**
 * Sets text of any length, as segments that the browser lays out one by one when they become visible.
 * @param {HTMLElement} element
 * @param {string} text
 */
export function setLongText(element, text) {
  const segments = escapeInvisibleCharacters(text).match(TEXT_SEGMENT) ?? [];
  element.replaceChildren(...segments.map((segment) => createElement("span", "segment", segment)));
}

/**
 * Replaces the children of parent, unless they are equal to children.
 * @param {HTMLElement} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const isEqual =
    parent.childNodes.length === children.length && children.every((child, index) => child.isEqualNode(parent.childNodes.item(index)));
  if (!isEqual) parent.replaceChildren(...children);
}

/** @typedef {{text: string, tone: "good" | "warning" | "error" | ""}} Indicator */

/**
 * @param {HTMLElement} pill
 * @param {Indicator} indicator
 */
export function updatePill(pill, { text, tone }) {
  pill.className = `pill ${tone}`;
  setText(pill, text);
}

/**
 * Shows message in notice, or hides notice if message is empty.
 * @param {HTMLElement} notice
 * @param {string} message
 */
export function updateNotice(notice, message) {
  notice.hidden = message === "";
  setText(notice, message);
}
