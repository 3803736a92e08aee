// A link to a file or a folder. What it shows is only ever offered as a download, so that none runs in this origin.

import { bytesReceived, Link } from "cranny-outside";
import { h } from "../web/lib/dom.js";
import { baseName, count, moment, now, safe, size } from "../web/lib/format.js";
import { actions, aside, button, longList, note, p, row, spinner } from "../web/parts/blocks.js";
import { cancellable, outlet, screen } from "./screen.js";

/** @import { Packed, Terms } from "cranny-outside" */

const PROGRESS_EVERY_MS = 200;

/** @type {(text: string, terms: Terms) => void} */
export const link = (text, { expires, store }) => {
  const state = outlet();
  const life = aside(`The link ${expires > now() ? "lasts" : "lasted"} until ${moment(expires)}.`);
  /** @type {(failure: import("#api").Failure) => never} */
  const fail = (failure) => {
    // It may have been ended early.
    life.hidden = failure.kind === "Error" && expires > now();
    throw failure;
  };
  const open = () =>
    cancellable(state, spinner("Opening"), async (signal) => {
      const opened = await Link.open(text).catch(fail);
      if (!signal.aborted) list(opened);
    });
  screen(
    "Someone has shared this with you",
    aside(`It comes encrypted from ${store}, and is decrypted in this browser.`),
    life,
    actions(button("Open", open, { class: "primary" })),
    state,
  );
};

/** @type {(opened: Link) => void} */
const list = (opened) => {
  const [{ name, size: bytes, files }, state] = [opened.contents(), outlet()];
  state.classList.add("in-sight");
  const whole = downloader(opened, { path: files ? `${name}.zip` : name, offset: 0, size: bytes }, state);
  /** @type {(file: Packed) => HTMLElement} */
  const fileRow = (file) =>
    row(
      "file",
      file.path,
      size(file.size),
      button("Download", downloader(opened, file, state), {
        class: "quiet",
        "aria-label": `Download: ${safe(file.path)}`,
      }),
    );
  screen(
    name,
    aside(files && `${count(files.length, "file")}, `, size(files?.reduce((sum, it) => sum + it.size, 0) ?? bytes)),
    actions(button(files ? "Download all as a ZIP file" : "Download", whole, { class: "primary" })),
    files && longList(files, fileRow),
    state,
  );
};

/**
 * After a failure, it goes on from where it stopped.
 * @type {(opened: Link, file: Packed, state: HTMLElement) => () => Promise<void>}
 */
const downloader = (opened, file, state) => {
  let fetched = new Blob([], { type: "application/octet-stream" });
  return () => {
    const [name, before] = [safe(baseName(file.path)), bytesReceived() - fetched.size];
    const bar = h("progress", { value: fetched.size, max: file.size || 1, "aria-label": "Fetched" });
    const amount = h("p", { class: "muted", "aria-hidden": "true" });
    const timer = setInterval(() => {
      bar.value = bytesReceived() - before;
      amount.textContent = `${size(bar.value)} of ${size(file.size)}`;
    }, PROGRESS_EVERY_MS);
    return cancellable(state, [spinner(`Fetching ${name}`), bar, amount], async (signal) => {
      await opened.read(file.offset + fetched.size, file.offset + file.size, (bytes) => {
        signal.throwIfAborted();
        fetched = new Blob([fetched, bytes], { type: fetched.type });
      });
      signal.throwIfAborted();
      const save = h("a", { href: URL.createObjectURL(fetched), download: name }, "save it again");
      save.click();
      return note("good", p(`${name} is fetched and checked. If it is not among your downloads, `, save, "."));
    }).finally(() => clearInterval(timer));
  };
};
