// Requests to the gateway. The token is sent in a header only, never in a URL or a cookie.

import { describeProblem } from "./problems.js";
import { getToken } from "./session.js";

/** The gateway answers a read within 8 s and an admission within 9 s, if only with an error. */
const defaultTimeoutMilliseconds = 12_000;

/** GatewayError is a request that did not end with status 200. Its message is a sentence for the user. */
export class GatewayError extends Error {
  /** @param {number} status It is 0 if there was no response. @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {unknown} error @param {...number} statuses @returns {error is GatewayError} */
export const hasStatus = (error, ...statuses) => error instanceof GatewayError && statuses.includes(error.status);

/** Any other failure leaves the outcome of a request unknown. @param {unknown} error @returns {error is GatewayError} */
export const isRefusal = (error) => hasStatus(error, 400, 401, 403, 404, 409, 410, 413, 422, 429);

/** @type {(error: unknown) => string} */
export const describeError = (error) => {
  if (error instanceof GatewayError) return error.message;
  console.error(error);
  return "The console failed to show this page. The browser's log has the cause.";
};

/**
 * Says whether a write that ended with error has taken effect. hasUnconfirmedRequest means that an earlier
 * one ended with an unknown outcome, which a refusal does not settle.
 * @type {(error: unknown, cause: string, hasUnconfirmedRequest: boolean) => string}
 */
export const describeFailedWrite = (error, cause, hasUnconfirmedRequest) => {
  if (!isRefusal(error)) return `${cause} The request may have taken effect; it is safe to send it again.`;
  return hasUnconfirmedRequest ? `This request was refused, but the earlier one may have taken effect. ${cause}` : `Nothing was saved. ${cause}`;
};

/** @type {(status: number, body: string) => GatewayError} */
const convertProblem = (status, body) => {
  try {
    return new GatewayError(status, describeProblem(JSON.parse(body)));
  } catch {
    return new GatewayError(status, `The gateway, or a proxy before it, answered with HTTP status ${status}.`);
  }
};

/** @typedef {{body?: object, timeoutMilliseconds?: number}} RequestOptions A body makes the request a POST. */

/** @type {<Content>(readContent: (response: Response) => Promise<Content>, path: string, signal: AbortSignal, options?: RequestOptions) => Promise<Content>} */
const fetchContent = async (readContent, path, signal, { body, timeoutMilliseconds = defaultTimeoutMilliseconds } = {}) => {
  const token = await getToken();
  const timeout = AbortSignal.timeout(timeoutMilliseconds);
  let response, text;
  try {
    response = await fetch(`../v1/${path}`, {
      method: body ? "POST" : "GET", body: JSON.stringify(body), cache: "no-store", signal: AbortSignal.any([signal, timeout]),
      // The certificates of a list are not downloaded, and their epochs would shorten its pages.
      headers: { Authorization: `Bearer ${token}`, ...(/^(queue|waiting)\b/.test(path) ? { Prefer: "omit-epochs" } : {}) },
    });
    if (response.status === 200) return await readContent(response);
    text = await response.text();
  } catch {
    throw new GatewayError(0, timeout.aborted ? `The gateway did not answer within ${timeoutMilliseconds / 1000} s.` : "The gateway cannot be reached.");
  }
  throw convertProblem(response.status, text);
};

/** @type {(path: string, signal: AbortSignal, options?: RequestOptions) => Promise<string>} */
export const fetchText = (path, signal, options) => fetchContent((response) => response.text(), path, signal, options);

/**
 * A Blob has no limit of 512 MiB, beyond which Chromium returns an empty text.
 * @type {(path: string, signal: AbortSignal, options?: RequestOptions) => Promise<Blob>}
 */
export const fetchBlob = (path, signal, options) => fetchContent((response) => response.blob(), path, signal, options);

/** @type {(path: string, signal: AbortSignal, options?: RequestOptions) => Promise<any>} */
export const fetchJSON = async (path, signal, options) => JSON.parse(await fetchText(path, signal, options));

/**
 * Returns path with the parameters that have a value as its query.
 * @type {(path: string, parameters: Record<string, string | number | undefined>) => string}
 */
export const addQuery = (path, parameters) => {
  const query = new URLSearchParams(Object.entries(parameters).flatMap(([name, value]) => value ? [[name, String(value)]] : []));
  return query.size > 0 ? `${path}?${query}` : path;
};

/** @type {(certificate: Certificate) => number} */
export const getCommittee = (certificate) => Number(certificate.checkpoint.split("\n")[0].split("/").pop());
