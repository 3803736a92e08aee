// Takes the place of the local page's connection. The service is in a worker of this tab.

import { ownScript } from "../place/scripts.js";

/** @import { Line } from "../../../page/web/service/connection.js" */
/** @import { Link } from "../../../page/web/service/live.js" */

const RESTART_MS = 400;
const RESTART_MS_MAX = 10_000;
/** A worker that ends sooner than this is started again later each time. */
const STEADY_MS = 3000;
const SLEEP = "the computer has slept";

/** @type {Worker | undefined} */
let worker;
/** @type {unknown[] | undefined} The frames that wait while the device starts again after a sleep. */
let waiting;
let lastNumber = 0;
/** @type {Map<number, (body: unknown) => void>} */
const lines = new Map();
const tabs = new BroadcastChannel("device");

/**
 * Opens a line for one call. `hear` gets `null` if it breaks off.
 * @type {(hear: (body: unknown) => void) => Line}
 */
export const openLine = (hear) => {
  const number = ++lastNumber;
  lines.set(number, hear);
  if (!worker && !waiting) queueMicrotask(() => hear(null));
  const post = (/** @type {unknown} */ order) =>
    waiting ? waiting.push([number, order]) : worker?.postMessage([number, order]);
  return { send: (order) => lines.has(number) && post(order), close: () => lines.delete(number) && post("HangUp") };
};

/** @type {(isPersistent: boolean) => void} */
export const tellPersistence = (isPersistent) => worker?.postMessage({ isPersistent });

/** Has every other tab give up the device, or its place in the queue for that. */
export const useItHere = () => tabs.postMessage("give way");

/**
 * One tab holds the device, and the others wait. A worker that has ended is started again, as after a crash.
 * @type {(tell: (link: Link, why?: string) => void) => Promise<void>}
 */
export const stayConnected = async (tell) => {
  for (;;) {
    const givenUp = new AbortController();
    const { signal } = givenUp;
    tabs.onmessage = () => givenUp.abort();
    const hold = () => holdDevice(tell, signal).then(() => true);
    if (!(await navigator.locks.request("device", { ifAvailable: true }, (lock) => lock && hold()))) {
      tell("elsewhere");
      await navigator.locks.request("device", { signal }, hold).catch(() => {});
    }
    if (!signal.aborted) return;
    tell("elsewhere");
    // The tab that asked must come first.
    await pause(RESTART_MS);
  }
};

/** @type {(time: number) => Promise<void>} */
const pause = (time) => new Promise((wake) => setTimeout(wake, time));

/** @type {(tell: (link: Link, why?: string) => void, signal: AbortSignal) => Promise<void>} */
const holdDevice = async (tell, signal) => {
  for (let rest = RESTART_MS; !signal.aborted;) {
    const began = performance.now();
    const why = await runWorker(() => tell("up"), signal);
    const [hasSlept, broken] = [why.startsWith(SLEEP), [...lines.values()]];
    lines.clear();
    [worker, waiting] = [undefined, hasSlept ? [] : undefined];
    for (const hear of broken) hear(null);
    // The worker of a tab that has just closed may still hold the storage.
    const mayPass = why.startsWith("no storage") && rest === RESTART_MS;
    if (!signal.aborted && !mayPass) tell(hasSlept ? "waking" : "down", why);
    rest = performance.now() - began < STEADY_MS && !hasSlept ? Math.min(2 * rest, RESTART_MS_MAX) : RESTART_MS;
    if (mayPass) rest = 2 * RESTART_MS;
    await pause(signal.aborted ? RESTART_MS : rest);
  }
  waiting = undefined;
  for (const hear of [...lines.values()]) hear(null);
};

/**
 * Gives the reason why it ended.
 * @type {(onReady: () => void, signal: AbortSignal) => Promise<string>}
 */
const runWorker = async (onReady, signal) => {
  const own = new Worker(ownScript(new URL("../worker.js", import.meta.url)), { type: "module" });
  /** @type {string} */
  const why = await new Promise((end) => {
    signal.onabort = () => end("another tab has asked for it");
    own.onerror = (event) => end(event.message ?? "its files could not be loaded");
    own.onmessage = ({ data }) => {
      if (Array.isArray(data)) return lines.get(data[0])?.(data[1]);
      if ("halted" in data) return end(data.halted);
      for (const frame of waiting ?? []) own.postMessage(frame);
      [worker, waiting] = [own, undefined];
      onReady();
    };
  });
  // This also stops its requests that are under way.
  own.terminate();
  return why;
};
