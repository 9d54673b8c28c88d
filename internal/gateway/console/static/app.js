// Sign-in, routing and the refresh loop.

import { GatewayError, clearToken, fetchJSON, hasToken, storeToken } from "./api.js";
import { loadClaimPage } from "./claim.js";
import { renderQueuePage } from "./decisions.js";
import { renderOverviewPage } from "./overview.js";

const refreshIntervalMilliseconds = 2000;

/** @type {(selector: string) => HTMLElement} */
const findElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** The controller of the current page's requests and refresh timer. */
let pageController = new AbortController();

/** @param {string} message An empty message hides the banner. */
function showError(message) {
  findElement("#error").textContent = message;
  findElement("#error").hidden = message === "";
}

/** @type {(signal: AbortSignal) => Promise<{content: HTMLElement, isFinal: boolean}>} */
const loadPage = async (signal) => {
  const [, page, argument = ""] = location.hash.split("/");
  if (page === "claims") return loadClaimPage(decodeURIComponent(argument), signal);
  /** @type {Activity} */
  const activity = await fetchJSON("activity", signal);
  return { content: page === "queue" ? renderQueuePage(activity) : renderOverviewPage(activity, Number(argument)), isFinal: false };
};

/** @param {AbortSignal} signal */
async function refreshPage(signal) {
  const main = findElement("main");
  try {
    // Replacing the page would discard the user's selection or keyboard focus.
    const isInUse = main.hasChildNodes() && (document.hidden || getSelection()?.isCollapsed === false || main.matches(":has(:focus-visible)"));
    findElement("#paused").hidden = !isInUse;
    if (!isInUse) {
      const { content, isFinal } = await loadPage(signal);
      signal.throwIfAborted();
      main.replaceChildren(content);
      showError("");
      if (isFinal) return;
    }
  } catch (error) {
    if (signal.aborted) return;
    if (error instanceof GatewayError && error.status === 401) return signOut("The gateway refused that token.");
    showError(`${error instanceof Error ? error.message : error}. Retrying; any data below is out of date.`);
  }
  setTimeout(() => signal.aborted || refreshPage(signal), refreshIntervalMilliseconds);
}

function openPage() {
  pageController.abort();
  pageController = new AbortController();
  showError("");
  findElement("main").replaceChildren();
  findElement("#paused").hidden = true;
  findElement("#sign-in").hidden = hasToken();
  document.body.classList.toggle("signed-in", hasToken());
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", String(link.getAttribute("href") === (location.hash || "#/")));
  }
  if (hasToken()) refreshPage(pageController.signal);
  else findElement("#sign-in input").focus();
}

/** @param {string} message */
function signOut(message) {
  clearToken();
  openPage();
  showError(message);
}

/** @type {(selector: string, handleValue: (value: string) => void) => void} */
const handleForm = (selector, handleValue) => findElement(selector).addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (findElement(`${selector} input`));
  const value = input.value.trim();
  input.value = "";
  handleValue(value);
});

handleForm("#sign-in", (token) => {
  if (!/^[!-~]+$/.test(token)) return showError("A token consists of printable ASCII characters.");
  storeToken(token);
  openPage();
});
handleForm("#search", (claimID) => { location.hash = `#/claims/${encodeURIComponent(claimID)}`; });
findElement("#sign-out").addEventListener("click", () => signOut(""));
addEventListener("hashchange", openPage);
openPage();
