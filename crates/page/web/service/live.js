// What the service last said of this device.
//
// Every state here is the answer to `Status`, as `cranny status` gets it, unless a change has come since. An event is only a reason to ask
// again, and an answer that may be out of date is dropped.

import { fill, h } from "../lib/dom.js";
import { now } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { adviseFor } from "../words/advice.js";
import { BROKEN_OFF, call } from "./call.js";
import { stayConnected } from "./connection.js";

/** @import { Failure, cards, desktop, events, links, status } from "#api" */
/** @import { Child } from "../lib/dom.js" */
/** @typedef {{ folder: string, event: events.FileEvent, path: string, time: number }} Happening */
/**
 * Only the site has the last two: another tab holds the device, or it is starting again after a sleep.
 * @typedef {"connecting" | "up" | "down" | "refused" | "elsewhere" | "waking"} Link
 */

const POLL_MS = 5000;
/** How often it asks for unsaved changes while it says that there are none. A status can hang with the stores. */
const GLANCE_MS = 500;
const REST_MS_MIN = 250;
/** A status looks at every file, so the page rests this many times as long as the last one took. */
const REST_FACTOR = 4;
const AGE_MS_MAX = 20_000;
const HAPPENINGS_MAX = 200;
/** A locked device cannot tell, and the page loads afresh at a lock. So the tab remembers it, with no name. */
const REVOKED = "revoked";

const nothing = () => ({
  /** @type {desktop.About | undefined} */
  about: undefined,
  /** @type {status.Reply[]} */
  status: [],
  /** @type {cards.Reply[]} */
  cards: [],
  /** @type {links.Reply[]} */
  links: [],
  /** @type {Failure | null} */
  failure: null,
  /** @type {Happening[]} */
  happenings: [],
});

export const live = {
  link: /** @type {Link} */ ("connecting"),
  /** @type {string | undefined} Why it is down. */
  why: undefined,
  ...nothing(),
};

/** @type {Map<object, string>} Work that only this page has, with the folder of its space. */
const unsavedHere = new Map();

/** @type {Set<() => void>} */
const observers = new Set();
let [asked, answered, answeredAt] = [0, 0, 0];
let [hasNews, isAsking, isGlancing, restUntil] = [false, false, false, 0];

/** @type {(observer: () => void) => void} */
export const observe = (observer) => void observers.add(observer);

/**
 * An element that is drawn anew whenever what `select` gives has changed.
 * @type {<T>(select: () => T, draw: (value: T) => Child, element?: HTMLElement) => HTMLElement}
 */
export const watch = (select, draw, element = h("div", { class: "stack" })) => {
  let drawn = "";
  const update = () => {
    if (drawn && !element.isConnected) return void observers.delete(update);
    const value = select();
    const text = JSON.stringify([value]);
    if (text !== drawn) fill(element, draw(value));
    drawn = text;
  };
  update();
  observe(update);
  return element;
};

/**
 * Calls `onNews` after each new status, for as long as an element is on the page.
 * @type {(element: HTMLElement, onNews: () => unknown) => void}
 */
export const whileShown = (element, onNews) => {
  let seen = answered;
  const update = () => {
    if (!element.isConnected) observers.delete(update);
    else if (seen !== answered) onNews();
    seen = answered;
  };
  observe(update);
};

/** @type {() => Extract<desktop.Standing, object>["Ready"] | undefined} */
export const thisDevice = () => only(live.about ? [live.about.standing] : [], "Ready")[0];

/**
 * Ends once the program has answered, with whether the device is ready for use.
 * @type {() => Promise<boolean>}
 */
export const isBackUnlocked = () =>
  new Promise((resolve) => {
    const update = () => live.about && observers.delete(update) && resolve(Boolean(thisDevice()));
    observe(update);
    update();
  });

/**
 * Ends when the program is next out of reach.
 * @type {() => Promise<void>}
 */
export const linkBreaks = () =>
  new Promise((resolve) => {
    const update = () => live.link !== "up" && observers.delete(update) && resolve();
    observe(update);
  });

/**
 * Whether a revocation has locked the device.
 * @type {() => boolean}
 */
export const isLockedByRevocation = () => sessionStorage.getItem(REVOKED) !== null;

/** @type {() => void} */
export const forgetRevocation = () => sessionStorage.removeItem(REVOKED);

/** @type {() => boolean} */
export const hasDirectories = () => live.about?.has_directories ?? true;

/**
 * Says that some work for a space is not saved, or with no folder that it no longer waits.
 * @type {(work: object, folder: string | null) => void}
 */
export const noteUnsaved = (work, folder) => {
  if (folder === null) unsavedHere.delete(work);
  else unsavedHere.set(work, folder);
  change({});
};

/**
 * Whether closing the page could lose something. A browser's device stops with it.
 * @type {() => boolean}
 */
export const hasUnsavedWork = () => unsavedHere.size > 0 || (!hasDirectories() && Boolean(live.about?.unsaved.length));

/** @type {() => string[]} */
export const spaces = () => thisDevice()?.spaces ?? [];

/** @type {(folder: string) => status.Report | undefined} */
export const reportOf = (folder) => {
  const report = only(live.status, "Status").find((it) => it.folder === folder);
  const isBehind = report && (isOvertaken(report) || (saysSaved(report) && [...unsavedHere.values()].includes(folder)));
  return isBehind ? { ...report, state: "queued", queued: null } : report;
};

/** @type {(report: status.Report) => boolean} */
const saysSaved = ({ state, queued }) =>
  ["in-sync", "fetching", "needs-attention"].includes(state) || (state === "offline" && queued === 0);

/** @type {(report: status.Report) => boolean} */
const isOvertaken = (report) => saysSaved(report) && Boolean(live.about?.unsaved.includes(report.folder));

/** @type {(folder: string) => status.Details | undefined} */
export const detailsOf = (folder) => reportOf(folder)?.open ?? undefined;

/**
 * Asks again at once. It ends when the device's standing is known, and the status follows.
 * @type {() => Promise<void>}
 */
export const refresh = async () => {
  await askAbout();
  askStatus();
};

/** @type {() => void} */
export const start = () => {
  setInterval(poll, REST_MS_MIN);
  setInterval(glance, GLANCE_MS);
  document.addEventListener("visibilitychange", poll);
  let isWaking = false;
  stayConnected((link, why) => {
    // The screen stays, unless the device wakes locked.
    const stays = (link === "waking" || (isWaking && link === "up")) && live.about?.has_passphrase === false;
    isWaking = link === "waking";
    change(stays ? { status: [] } : { ...nothing(), link: isWaking ? "connecting" : link, why });
    if (link !== "up") return;
    call({ Events: { after: null } }, { onReply: (reply) => only([reply], "Events").forEach(hear) });
    [answeredAt, restUntil] = [0, 0];
    poll();
  });
};

/** @type {(news: Partial<typeof live>) => void} */
const change = (news) => {
  Object.assign(live, news);
  for (const observer of [...observers]) observer();
};

const poll = async () => {
  const began = Date.now();
  const age = Math.abs(began - answeredAt);
  if (age > AGE_MS_MAX && live.status.length > 0) change({ status: [], cards: [], links: [] });
  if (isAsking || performance.now() < restUntil || (!hasNews && age < POLL_MS)) return;
  if (document.hidden && live.about) return;
  [hasNews, isAsking] = [false, true];
  await askAbout();
  await askStatus();
  [isAsking, restUntil] = [false, performance.now() + Math.min(REST_FACTOR * (Date.now() - began), POLL_MS)];
};

const glance = async () => {
  if (isGlancing || document.hidden || !only(live.status, "Status").some(saysSaved)) return;
  isGlancing = true;
  await askAbout();
  isGlancing = false;
  hasNews ||= only(live.status, "Status").some(isOvertaken);
};

const askAbout = async () => {
  const { replies, failure } = await call("About");
  if (failure === BROKEN_OFF) return;
  const [about] = only(only(replies, "Desktop"), "About");
  if (about) adviseFor(about.has_directories);
  if (failure) change({ failure });
  else if (JSON.stringify(about) !== JSON.stringify(live.about)) change({ about });
};

const askStatus = async () => {
  const number = ++asked;
  const { replies, failure } = thisDevice()
    ? await call({ Status: { folder: null, look: false } })
    : { replies: [], failure: null };
  if (failure === BROKEN_OFF || number < answered) return;
  [answered, answeredAt] = [number, Date.now()];
  change({
    status: only(replies, "Status"),
    cards: only(replies, "Cards"),
    links: only(replies, "Links"),
    failure: failure?.kind === "Revoked" ? null : failure,
  });
};

/** @type {(reply: events.Reply) => void} */
const hear = (reply) => {
  hasNews = true;
  const events = only([reply], "Event").map(([, event]) => event);
  for (const { folder, event: inSpace } of only(events, "InSpace")) {
    if (live.about?.has_passphrase && only([inSpace], "Stopped").some((it) => it.how === "Revoked"))
      sessionStorage.setItem(REVOKED, "");
    for (const [event, path] of only([inSpace], "File").filter(([event]) => event !== "Queued")) {
      live.happenings.unshift({ folder, event, path, time: now() });
      live.happenings.splice(HAPPENINGS_MAX);
    }
  }
};
