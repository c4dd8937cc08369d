// @ts-check
// One bulletin as a list item, and in full in the dialog.

import { createElement, createUserText, getElement, getTypedElement, setLongText, setText, updateNotice } from "./dom.js";
import { computeWidthSeconds, formatCount, formatDuration, formatError, formatInterval, formatReference } from "./format.js";

/** @import { Client } from "./api.js" */

const PREVIEW_LENGTH = 300;

/** @param {Bulletin} bulletin */
function createPreview({ body, body_base64: base64 = "" }) {
  if (body) return createUserText("span", "preview", body.slice(0, PREVIEW_LENGTH));
  return createElement("span", "preview muted", base64 ? `Binary body, ${formatCount(atob(base64).length)} bytes` : "Empty body");
}

/**
 * @param {Client} client
 * @param {Bulletin} bulletin
 * @param {boolean} overlapsPrevious True if its interval overlaps that of the previous bulletin with its key.
 */
export function createBulletinItem(client, bulletin, overlapsPrevious = false) {
  const { date, time, errorBound } = formatInterval(bulletin.interval);
  const metadata = createElement(
    "span",
    "metadata",
    createElement("strong", "", formatReference(bulletin)),
    bulletin.topic && createUserText("span", "tag", bulletin.topic),
    bulletin.headers?.key && createUserText("span", "tag key", bulletin.headers.key),
    overlapsPrevious ? createElement("span", "pill warning", "Overlaps the previous one") : "",
    bulletin.id && createUserText("span", "muted code", bulletin.id),
    createElement("time", "muted number", `${date} ${time} ${errorBound}`),
  );
  const button = createElement("button", "", metadata, createPreview(bulletin));
  button.onclick = () => openDetail(client, bulletin);
  return createElement("li", "", button);
}

/**
 * @param {Bulletin} bulletin
 * @returns {[name: string, value: string | undefined][]}
 */
function listFields({ topic, id, interval, headers = {}, refs = [], body_base64: base64, digest }) {
  return [
    ["Body encoding", base64 && "base64"],
    ["Topic", topic],
    ["ID", id],
    ["Earliest", interval.earliest],
    ["Latest", interval.latest],
    ["Width", formatDuration(computeWidthSeconds(interval))],
    ["Headers", Object.entries(headers).map((header) => header.map((text) => JSON.stringify(text)).join(": ")).join("\n")],
    ["Refers to", refs.map(formatReference).join(", ")],
    ["Digest", digest],
  ];
}

/**
 * @param {Client} client
 * @param {Bulletin} bulletin
 */
function openDetail(client, bulletin) {
  const dialog = getTypedElement("detail", HTMLDialogElement);
  const errorNotice = getElement("detail-error");
  const fields = listFields(bulletin).flatMap(([name, value]) => (value ? [createElement("dt", "", name), createUserText("dd", "code", value)] : []));
  setText(getElement("detail-title"), formatReference(bulletin));
  setLongText(getElement("detail-body"), bulletin.body ?? bulletin.body_base64 ?? "");
  getElement("detail-fields").replaceChildren(...fields);
  updateNotice(errorNotice, "");
  getElement("close-detail").onclick = () => dialog.close();
  const downloadButton = getElement("download-proof");
  const handleDownload = () => {
    updateNotice(errorNotice, "");
    downloadProof(client, bulletin).catch((error) => {
      // The dialog may show another bulletin by now.
      if (downloadButton.onclick === handleDownload) updateNotice(errorNotice, `Cannot download the proof: ${formatError(error)}.`);
    });
  };
  downloadButton.onclick = handleDownload;
  dialog.showModal();
  for (const element of [dialog, getElement("detail-body")]) element.scrollTo(0, 0);
}

/**
 * Saves the response unchanged, for `quorate verify`.
 * @param {Client} client
 * @param {BulletinReference} reference
 */
async function downloadProof(client, reference) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await client.getProof(reference));
  link.download = `proof-${reference.sender}-${reference.sequence}.json`;
  link.click();
  URL.revokeObjectURL(link.href);
}
