// Every reply in words. A string is a plain result, and an element must be seen. A reply that only a view
// asks for has neither, since that view draws it.

import { match } from "../lib/variants.js";
import { cards } from "./cards.js";
import { edits } from "./edits.js";
import { device, invites, pairing, spaces } from "./entering.js";
import { files, links, past } from "./files.js";
import { mount } from "./mount.js";
import { org } from "./org.js";
import { people } from "./people.js";
import { revoke } from "./revoke.js";
import { status, upkeep } from "./status.js";
import { stores } from "./stores.js";
import { travel } from "./travel.js";

/** @typedef {Node | string | null} Shown */
/**
 * @template T
 * @typedef {import("../lib/variants.js").Arms<T, Shown>} Words
 */

/** @type {(reply: import("#api").Reply) => Shown} */
export const showReply = (reply) =>
  match(reply, {
    Browse: (it) => ("Settled" in it ? `The conflict in ${it.Settled} is settled.` : null),
    Cards: (it) => match(it, cards),
    Desktop: () => null,
    Device: (it) => match(it, device),
    Edits: (it) => match(it, edits),
    Events: () => null,
    Files: (it) => match(it, files),
    Invites: (it) => match(it, invites),
    Links: (it) => match(it, links),
    Mount: (it) => match(it, mount),
    Org: (it) => match(it, org),
    Pairing: (it) => match(it, pairing),
    Past: (it) => match(it, past),
    People: (it) => match(it, people),
    Revoke: (it) => match(it, revoke),
    Spaces: (it) => match(it, spaces),
    Status: (it) => match(it, status),
    Stores: (it) => match(it, stores),
    Travel: (it) => match(it, travel),
    Upkeep: (it) => match(it, upkeep),
  });
