// Requests to the gateway. The token is sent in a header only, never in a URL or a cookie.

const tokenKey = "quorate-token";

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;
export const clearToken = () => sessionStorage.removeItem(tokenKey);
/** @type {(token: string) => void} */
export const storeToken = (token) => sessionStorage.setItem(tokenKey, token);

/** GatewayError is a response with a status other than 200. */
export class GatewayError extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(`The gateway answered ${status}: ${detail}`);
    this.status = status;
  }
}

/** @type {(path: string, signal: AbortSignal) => Promise<string>} */
export const fetchText = async (path, signal) => {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` };
  const response = await fetch(`../v1/${path}`, { headers, signal, cache: "no-store" });
  if (response.status === 200) return response.text();
  const problem = await response.json().catch(() => ({}));
  throw new GatewayError(response.status, problem.detail ?? response.statusText);
};

/** @type {(path: string, signal: AbortSignal) => Promise<any>} */
export const fetchJSON = async (path, signal) => JSON.parse(await fetchText(path, signal));
