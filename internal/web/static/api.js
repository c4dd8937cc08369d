// @ts-check
// The client of the node's /v1 API. Paths are relative, so the page also works below a proxy's prefix.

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
    return (await this.#sendRequest("v1/status", AbortSignal.timeout(RESPONSE_TIMEOUT_MS))).json();
  }

  /**
   * @param {BulletinReference} reference
   * @returns {Promise<Bulletin>}
   */
  async getBulletin(reference) {
    return (await this.#sendRequest(buildBulletinPath(reference), AbortSignal.timeout(RESPONSE_TIMEOUT_MS))).json();
  }

  /** @param {BulletinReference} reference */
  async getProof(reference) {
    return (await this.#sendRequest(`${buildBulletinPath(reference)}/proof`, AbortSignal.timeout(QUERY_TIMEOUT_MS))).blob();
  }

  /**
   * @param {URLSearchParams} parameters
   * @returns {Promise<BulletinPage>}
   */
  async queryBulletins(parameters) {
    return (await this.#sendRequest(`v1/bulletins?${parameters}`, AbortSignal.timeout(QUERY_TIMEOUT_MS))).json();
  }

  /**
   * @param {string} path
   * @param {AbortSignal} signal
   */
  async #sendRequest(path, signal) {
    const response = await fetch(path, { headers: { Authorization: `Bearer ${this.#token}` }, cache: "no-store", signal }).catch((cause) => {
      throw new Error(signal.aborted ? "the node does not answer in time" : "the node is unreachable", { cause });
    });
    if (response.ok) return response;
    throw new Problem(response.status, await response.json().catch(() => ({})));
  }
}

/** @param {number} milliseconds */
export function waitForDelay(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
