// The caller's token: a static one, or that of a session with the identity provider, which this module renews.

const tokenKey = "quorate-token";
const renewalKey = "quorate-renewal";
const startedSignInKey = "quorate-sign-in";
/** The gateway may refresh its keys before and after its request to the provider. */
const timeoutMilliseconds = 20_000;
const refreshRetryMilliseconds = 10_000;

/** @typedef {{token: string, refresh_token?: string, expires_in_seconds: number, refresh_in_seconds: number}} Session */
/** @typedef {{refreshToken: string, refreshTime: number, expiry: number}} Renewal */

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

export const clearToken = () => {
  sessionStorage.removeItem(tokenKey);
  sessionStorage.removeItem(renewalKey);
};

/** @type {(token: string) => void} */
export const storeToken = (token) => {
  clearToken();
  sessionStorage.setItem(tokenKey, token);
};

/** @type {(session: Session) => void} */
const storeSession = ({ token, refresh_token: refreshToken, expires_in_seconds: lifetime, refresh_in_seconds: refreshDelay }) => {
  storeToken(token);
  if (refreshToken) sessionStorage.setItem(renewalKey, JSON.stringify({ refreshToken, refreshTime: Date.now() + 1000 * refreshDelay, expiry: Date.now() + 1000 * lifetime }));
};

/**
 * Calls a path under /sign-in. The message of its error names the cause.
 * @type {(path: string, body?: object) => Promise<any>}
 */
const callSignIn = async (path, body) => {
  let response, content;
  try {
    response = await fetch(`../sign-in${path}`, { method: body ? "POST" : "GET", body: JSON.stringify(body), cache: "no-store", signal: AbortSignal.timeout(timeoutMilliseconds) });
    content = await response.json();
  } catch {
    throw new Error("the gateway cannot be reached");
  }
  if (!response.ok) throw new Error(content.detail);
  return content;
};

/** @type {Promise<void> | undefined} */
let runningRefresh;

/** @type {(renewal: Renewal) => Promise<void>} */
const refreshSession = async (renewal) => {
  const stored = sessionStorage.getItem(renewalKey);
  /** @type {Session | undefined} */
  const session = await callSignIn("/token", { refresh_token: renewal.refreshToken }).catch(() => undefined);
  runningRefresh = undefined;
  if (sessionStorage.getItem(renewalKey) !== stored) return; // The user has signed out meanwhile.
  if (session) storeSession(session);
  else sessionStorage.setItem(renewalKey, JSON.stringify({ ...renewal, refreshTime: Math.min(Date.now() + refreshRetryMilliseconds, renewal.expiry) }));
};

/**
 * Waits for the provider only if the current token has expired.
 * @type {() => Promise<string | null>}
 */
export const getToken = async () => {
  /** @type {Renewal | null} */
  const renewal = JSON.parse(sessionStorage.getItem(renewalKey) ?? "null");
  if (renewal && Date.now() >= renewal.refreshTime) {
    runningRefresh ??= refreshSession(renewal);
    if (Date.now() >= renewal.expiry) await runningRefresh;
  }
  return sessionStorage.getItem(tokenKey);
};

/**
 * Returns the host of the gateway's identity provider, or undefined.
 * @type {() => Promise<string | undefined>}
 */
export const fetchProviderHost = () => callSignIn("").then(({ issuer }) => new URL(issuer).host, () => undefined);

const getRedirectURI = () => new URL(".", location.href).href;

/** Leaves the console for the provider's page. The tab keeps what finishSignIn needs, so any gateway can serve that. */
export const startSignIn = async () => {
  const { url, state, code_verifier: codeVerifier } = await callSignIn("/start", { redirect_uri: getRedirectURI() });
  sessionStorage.setItem(startedSignInKey, JSON.stringify({ state, codeVerifier, hash: location.hash }));
  location.assign(url);
};

/** Redeems the code if the provider has redirected to this page, and restores the location at which the sign-in began. */
export const finishSignIn = async () => {
  const query = new URLSearchParams(location.search);
  if (!query.has("state")) return;
  const { state, codeVerifier, hash = "" } = JSON.parse(sessionStorage.getItem(startedSignInKey) ?? "{}");
  sessionStorage.removeItem(startedSignInKey);
  history.replaceState(null, "", location.pathname + hash);
  if (query.get("state") !== state) throw new Error("this tab did not start that sign-in");
  if (!query.has("code")) throw new Error(`the identity provider refused the sign-in: ${query.get("error_description") ?? query.get("error")}`);
  storeSession(await callSignIn("/token", { code: query.get("code"), code_verifier: codeVerifier, redirect_uri: getRedirectURI() }));
};
