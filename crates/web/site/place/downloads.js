// Streams a file to the browser's downloads through the service worker, so that none of it is kept in this origin.

import { h } from "../lib/dom.js";
import { inMemory } from "../parts/saving.js";
import { registered } from "./updates.js";

/** A browser ends a service worker that has had no event for 30 s. */
const REMINDER_MS = 10_000;
/** The browser has taken the download over by then. */
const FRAME_KEPT_MS = 60_000;

/** @type {import("../../../page/web/host.js").Host["download"]} */
export const download = async (name, size) => {
  const worker = (await registered)?.active;
  if (!worker || !navigator.serviceWorker.controller) return inMemory(name);
  const [id, { port1: port, port2 }] = [crypto.randomUUID(), new MessageChannel()];
  const frame = h("iframe", { hidden: true, src: `download/${id}` });
  const reminder = setInterval(() => worker.postMessage("stay"), REMINDER_MS);
  /** @type {(last: "end" | "fail") => void} */
  const finish = (last) => {
    port.postMessage(last);
    clearInterval(reminder);
    setTimeout(() => frame.remove(), FRAME_KEPT_MS);
  };
  let [wake, wanted, isCancelled] = [() => {}, 0, false];
  port.onmessage = ({ data }) => {
    if (data === "ready") document.body.append(frame);
    else if (data === "more") wanted++;
    else isCancelled = true;
    wake();
  };
  /** @type {(signal: AbortSignal) => Promise<void>} */
  const turn = async (signal) => {
    while (wanted === 0 && !isCancelled && !signal.aborted)
      await new Promise((woken) => {
        wake = signal.onabort = () => woken(undefined);
      });
    if (wanted-- > 0 && !isCancelled) return;
    finish("fail");
    throw new Error("the download was cancelled");
  };
  worker.postMessage({ id, name, size }, [port2]);
  /** @type {AbortSignal} */
  let aborted;
  return new WritableStream({
    start: ({ signal }) => {
      aborted = signal ?? new AbortController().signal;
    },
    write: (bytes) => turn(aborted).then(() => port.postMessage(bytes, [bytes.buffer])),
    close: () => turn(aborted).then(() => finish("end")),
    abort: () => finish("fail"),
  });
};
