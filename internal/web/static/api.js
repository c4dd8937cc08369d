// @ts-check
// The client of the node's /v1 API. Paths are relative, so the page also works below a proxy's prefix.

// Each timeout bounds a time without any data, so a large response on a slow link completes.
const RESPONSE_TIMEOUT_MS = 5000;
const QUERY_TIMEOUT_MS = 30_000;

/** An error response of the node. */
export class Problem extends Error {
  /**
   * @param {number} status
   * @param {{code?: string, detail?: string}} body
   */
  constructor(status, { code = "", detail = `HTTP status is ${status}, expected 200` }) {
    super(detail);
    this.status = status;
    this.code = code;
  }
}

/** @param {BulletinReference} reference */
function buildBulletinPath({ sender, sequence }) {
  return `v1/bulletins/${encodeURIComponent(sender)}/${sequence}`;
}

export class Client {
  #token;

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  /** @returns {Promise<NodeStatus>} */
  async getStatus() {
    return (await this.#sendRequest("v1/status", RESPONSE_TIMEOUT_MS)).json();
  }

  /**
   * @param {BulletinReference} reference
   * @returns {Promise<Bulletin>}
   */
  async getBulletin(reference) {
    return (await this.#sendRequest(buildBulletinPath(reference), RESPONSE_TIMEOUT_MS)).json();
  }

  /** @param {BulletinReference} reference */
  async getProof(reference) {
    return (await this.#sendRequest(`${buildBulletinPath(reference)}/proof`, QUERY_TIMEOUT_MS)).blob();
  }

  /**
   * @param {URLSearchParams} parameters
   * @returns {Promise<BulletinPage>}
   */
  async queryBulletins(parameters) {
    return (await this.#sendRequest(`v1/bulletins?${parameters}`, QUERY_TIMEOUT_MS)).json();
  }

  /**
   * Returns a page token after all delivered bulletins: the cursor in the first line of a stream.
   * @returns {Promise<string>}
   */
  async getEndToken() {
    const response = await this.#sendRequest("v1/stream?from=now", RESPONSE_TIMEOUT_MS, true);
    return JSON.parse((await response.text()).split("\n", 1).join()).progress.cursor;
  }

  /**
   * @param {string} path
   * @param {number} timeoutMs
   */
  async #sendRequest(path, timeoutMs, isStream = false) {
    const response = await fetchWholeResponse(path, { Authorization: `Bearer ${this.#token}` }, timeoutMs, isStream);
    if (response.ok) return response;
    throw new Problem(response.status, await response.json().catch(() => ({})));
  }
}

/**
 * Returns the response once all of its body has arrived. It fails after timeoutMs without data.
 * @param {string} path
 * @param {HeadersInit} headers
 * @param {number} timeoutMs
 * @param {boolean} isStream True to end the body once it has a complete line.
 */
async function fetchWholeResponse(path, headers, timeoutMs, isStream) {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), timeoutMs);
  let timer = startTimer();
  try {
    const response = await fetch(path, { headers, cache: "no-store", signal: controller.signal });
    const reader = response.body?.getReader();
    if (!reader) return response;
    const chunks = [];
    for (;;) {
      clearTimeout(timer);
      timer = startTimer();
      const { done: isDone, value: chunk } = await reader.read();
      if (isDone) return new Response(new Blob(chunks), response);
      chunks.push(chunk);
      if (isStream && chunk.includes("\n".charCodeAt(0))) await reader.cancel();
    }
  } catch (cause) {
    throw new Error(controller.signal.aborted ? "the node does not answer in time" : "the node is unreachable", { cause });
  } finally {
    clearTimeout(timer);
  }
}

/** @param {number} milliseconds */
export function waitForDelay(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
