// Sign-in, routing and the refresh loops.

import { describeError, fetchJSON, hasStatus } from "./api.js";
import { loadClaimPage } from "./claim.js";
import { getClaimLocation } from "./decisions.js";
import { createElement } from "./dom.js";
import { renderEventsPage } from "./events.js";
import { renderRefusal } from "./filters.js";
import { formatSentence } from "./format.js";
import { assessHealth } from "./health.js";
import { renderOverviewPage } from "./overview.js";
import { patchChildren, waitForClick } from "./patch.js";
import { loadQueuePage } from "./queue.js";
import { loadReportPage } from "./reports.js";
import { loadReviewPage } from "./reviews.js";
import { clearToken, fetchProviderHost, finishSignIn, hasToken, startSignIn, storeToken } from "./session.js";
import { createTextNodes } from "./text.js";
import { loadWaitingPage } from "./waiting.js";

const refreshIntervalMilliseconds = 2000;
/** A click that arrives sooner after a page appears was aimed at the previous page. */
const activationDelayMilliseconds = 1000;
/** The gateway answers this request from memory, so a timeout means that the gateway itself is stuck. */
const activityOptions = { timeoutMilliseconds: 4000 };

/** @type {(selector: string) => HTMLElement} */
const findElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** The controller of the current page's requests and refresh loops. */
let pageController = new AbortController();
/** The controller of the requests that outlive their page. Only the button "Sign out" aborts it. */
let sessionController = new AbortController();
/** The location whose content is on screen, if any. @type {string | undefined} */
let shownLocation;
/** The scroll position at which each list was left. @type {Map<string, number>} */
const scrollPositions = new Map();

/**
 * An empty text hides the banner.
 * @type {(selector: string, text: string) => void}
 */
const setBanner = (selector, text) => patchChildren(findElement(selector), createTextNodes(text));

/** @type {PageContext["reportOutcome"]} */
const reportOutcome = (text) => {
  const banner = createElement("p", { class: "banner warning" }, text, " ", createElement("button", { type: "button", click: () => banner.remove() }, "Dismiss"));
  findElement("#action-outcomes").append(banner);
};

/** @type {(content: HTMLElement) => void} */
const delayActivation = (content) => {
  for (const control of content.querySelectorAll("[data-delayed]")) {
    control.toggleAttribute("disabled", true);
    setTimeout(() => control.toggleAttribute("disabled", false), activationDelayMilliseconds);
  }
};

/** @type {(health: {tone: string, text: string}, isStale: boolean) => void} */
const showHealth = ({ tone, text }, isStale) => {
  setBanner("#health", text);
  findElement("#health").className = `banner needs-token ${tone}`;
  document.body.classList.toggle("stale", isStale);
};

/**
 * Calls refresh until it returns true or signal is aborted.
 * @type {(signal: AbortSignal, refresh: () => Promise<boolean>, showFailure: (message: string) => void) => Promise<void>}
 */
const runRefreshLoop = async (signal, refresh, showFailure) => {
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    try {
      if ((isFirst || !document.hidden) && await refresh()) return;
    } catch (error) {
      if (signal.aborted) return;
      if (hasStatus(error, 401)) return signOut(error.message);
      showFailure(describeError(error));
    }
    await new Promise((resolve) => setTimeout(resolve, refreshIntervalMilliseconds));
  }
};

/** @type {(page: LoadedPage, signal: AbortSignal) => Promise<boolean>} */
const showPage = async ({ content, isFinal }, signal) => {
  await waitForClick();
  signal.throwIfAborted();
  if (isFinal) {
    delayActivation(content);
    findElement("main").replaceChildren(content);
  } else {
    patchChildren(findElement("main"), [content]);
  }
  setBanner("#error", "");
  if (shownLocation === undefined) scrollTo(0, isFinal ? 0 : scrollPositions.get(location.hash) ?? 0);
  shownLocation = location.hash;
  return isFinal;
};

/**
 * The pages that read the cluster, by the first segment of their location.
 * @type {Map<string, (argument: string, page: PageContext) => Promise<LoadedPage>>}
 */
const pageLoaders = new Map([
  ["claims", loadClaimPage], ["reports", loadReportPage], ["reviews", loadReviewPage],
  ["queue", async (_, page) => ({ content: await loadQueuePage(page), isFinal: false })],
  ["waiting", async (_, page) => ({ content: await loadWaitingPage(page), isFinal: false })],
]);

/**
 * A malformed escape stays as it is, and so names no claim or report.
 * @type {(argument: string) => string}
 */
const decodeArgument = (argument) => {
  try {
    return decodeURIComponent(argument);
  } catch {
    return argument;
  }
};

/**
 * A page whose parameters the gateway refuses is not loaded again.
 * @type {(error: unknown) => LoadedPage}
 */
const renderInvalidLocation = (error) => {
  if (!hasStatus(error, 400)) throw error;
  return { isFinal: true, content: createElement("div", { class: "page" }, renderRefusal(error.message)) };
};

/** @param {AbortSignal} signal */
function startRefreshLoops(signal) {
  const [path, search] = location.hash.split("?");
  const [, name, argument = ""] = path.split("/");
  const query = Object.fromEntries(new URLSearchParams(search));
  const sessionSignal = sessionController.signal;
  /** @type {PageContext} */
  const context = {
    query, signal, sessionSignal,
    reportOutcome: (text) => sessionSignal.aborted || reportOutcome(text),
    navigateTo: (target, confirmation) => signal.aborted || navigateTo(target, confirmation),
    repeatRefresh: (refresh, showFailure) => runRefreshLoop(signal, refresh, showFailure),
  };
  const loadPage = pageLoaders.get(name);
  runRefreshLoop(signal, async () => {
    /** @type {Activity | undefined} */
    const activity = await fetchJSON(loadPage ? "activity?health_only=true" : "activity", signal, activityOptions).catch(async (error) => {
      // A reviewer's token lacks the scope "read", which would show the models' answers.
      if (!hasStatus(error, 403) || name && name !== "reviews" || !(await fetchJSON("token", signal)).scopes.includes("review")) throw error;
      if (!name) context.navigateTo("#/reviews");
    });
    showHealth(activity ? assessHealth(activity) : { tone: "", text: "" }, false);
    if (loadPage || !activity) return !activity;
    return showPage({ content: name === "events" ? renderEventsPage(activity, query) : renderOverviewPage(activity, argument ? Number(argument) : undefined), isFinal: false }, signal);
  }, (message) => showHealth({ tone: "danger", text: `${message} The cluster's health is unknown, and this page is out of date.` }, true));
  if (!loadPage) return;
  runRefreshLoop(signal, async () => showPage(await loadPage(decodeArgument(argument), context).catch(renderInvalidLocation), signal),
    (message) => setBanner("#error", `${message} The console keeps trying.`));
}

function openPage(confirmation = "") {
  // If a token expires during typing, the remaining keystrokes must not reach the token field.
  const isEditing = document.activeElement?.matches(".needs-token :is(input, textarea)");
  pageController.abort();
  pageController = new AbortController();
  if (shownLocation !== undefined) scrollPositions.set(shownLocation, scrollY);
  shownLocation = undefined;
  setBanner("#error", "");
  setBanner("#confirmation", confirmation);
  findElement("main").replaceChildren();
  findElement("#sign-in").hidden = hasToken();
  document.body.classList.toggle("signed-in", hasToken());
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", String(link.getAttribute("href") === (location.hash.split("?")[0].split("/", 2).join("/") || "#/")));
  }
  if (hasToken()) startRefreshLoops(pageController.signal);
  else if (!isEditing) findElement("#sign-in input").focus();
}

/**
 * Loads target, also if it is the current location.
 * @param {string} target
 * @param {string} [confirmation]
 */
function navigateTo(target, confirmation) {
  if (target !== location.hash) history.pushState(null, "", target);
  openPage(confirmation);
}

/** @param {string} message */
function signOut(message) {
  // The confirmation of an action remains if the token expired right after it.
  const confirmation = hasToken() ? findElement("#confirmation").textContent ?? "" : "";
  clearToken();
  openPage(confirmation);
  setBanner("#error", message);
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
  if (!/^[!-~]+$/.test(token)) return setBanner("#error", "A token consists of printable ASCII characters.");
  storeToken(token);
  openPage();
});
findElement("#provider-sign-in").addEventListener("click", () => startSignIn().catch((error) => setBanner("#error", formatSentence(error.message))));
fetchProviderHost().then((host) => {
  findElement("#provider-sign-in").hidden = host === undefined;
  if (host === undefined) return;
  findElement("#provider-sign-in").textContent = `Sign in with ${host}`;
  findElement("#token-sign-in").classList.remove("primary");
});
handleForm("#search", (claimID) => navigateTo(getClaimLocation(claimID)));
findElement("#sign-out").addEventListener("click", () => {
  sessionController.abort();
  sessionController = new AbortController();
  sessionStorage.clear();
  signOut("");
  findElement("#action-outcomes").replaceChildren();
});
history.scrollRestoration = "manual";
addEventListener("hashchange", () => openPage());
finishSignIn().then(() => openPage(), (error) => {
  openPage();
  setBanner("#error", formatSentence(error.message));
});
