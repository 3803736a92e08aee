// The static page, which opens a link or uses a card. It asks no store for anything until a button is pressed,
// since mail scanners open links.

import start, { recognise } from "cranny-outside";
import { fill } from "../web/lib/dom.js";
import { match } from "../web/lib/variants.js";
import { aside } from "../web/parts/blocks.js";
import { codeInput, field, form } from "../web/parts/form.js";
import { card } from "./card.js";
import { link } from "./link.js";
import { failure, outlet, screen } from "./screen.js";

/** @type {(text: string) => void} */
const take = (text) => {
  try {
    match(recognise(text), { Card: () => card(text), Link: (terms) => link(text, terms) });
  } catch (error) {
    fill(ask(text), failure(error));
  }
};

/** @type {(text: string) => HTMLElement} */
const ask = (text) => {
  const [code, state] = [codeInput("cranny-…"), outlet()];
  code.value = text;
  screen(
    "Cranny",
    aside("Open what someone has shared with you, or cut off a lost device with its card."),
    form(field("Link or card", code), "Continue", () => take(code.value)),
    state,
  );
  return state;
};

const wasReloaded = () => performance.getEntriesByType("navigation").some((it) => it.toJSON().type === "reload");

/** Takes the secret out of the address bar. */
const readAddress = () => {
  // A mail program may have broken the line.
  const text = location.hash.slice(1).replace(/%[\da-f]{2}/gi, " ");
  history.replaceState(null, "", location.href.split("#")[0]);
  if (text) take(text);
  else
    fill(ask(""), wasReloaded() && aside("This page keeps no secret, so a reload forgets it. Open your link again."));
};

const begin = async () => {
  // Another site could lay its own words over the buttons, or change the page on its way.
  if (top !== self || !isSecureContext) throw new Error("it needs a tab of its own, and HTTPS");
  const packed = new Blob([Uint8Array.from(atob(PACKED_RUST), (it) => it.charCodeAt(0))]);
  const code = packed.stream().pipeThrough(new DecompressionStream("gzip"));
  await start({ module_or_path: new Response(code, { headers: { "content-type": "application/wasm" } }) });
  addEventListener("hashchange", readAddress);
  readAddress();
};

begin().catch((error) =>
  screen(
    "This page cannot start",
    failure(error),
    aside("It needs a recent browser with WebAssembly, which Lockdown Mode and Tor Browser’s safer levels turn off."),
  ),
);
