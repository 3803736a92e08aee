// Handing a file to the browser's downloads, once all of it has come.

import { h } from "../lib/dom.js";

/** The browser has begun to read it by then. */
const KEPT_MS = 60_000;

/** @type {(name: string) => WritableStream<Uint8Array<ArrayBuffer>>} */
export const inMemory = (name) => {
  /** @type {Blob[]} */
  const parts = [];
  return new WritableStream({
    write: (bytes) => void parts.push(new Blob([bytes])),
    close: () => {
      // With any other type, a colleague's HTML or SVG could run in this origin.
      const href = URL.createObjectURL(new Blob(parts, { type: "application/octet-stream" }));
      h("a", { href, download: name }).click();
      setTimeout(() => URL.revokeObjectURL(href), KEPT_MS);
    },
  });
};
