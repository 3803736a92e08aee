// What depends on where the service is. Here it is the program on this computer, and the site has its own file of this name.

import { h } from "./lib/dom.js";
import { aside, spinner } from "./parts/blocks.js";
import { gate } from "./parts/gate.js";
import { inMemory } from "./parts/saving.js";
import { takeToken } from "./service/connection.js";

/** @import { Leaf } from "./lib/dom.js" */
/**
 * @typedef {object} Host
 * @property {(connect: () => void) => void} begin Reads the address, and connects if it should.
 * @property {(link: import("./service/live.js").Link, why?: string) => HTMLElement} away The screen while the service is out of reach.
 * @property {(name: string, size: number | null) => Promise<WritableStream<Uint8Array<ArrayBuffer>>>} download Leads to the user's downloads.
 * @property {() => Leaf[]} beforeJoining What a new user must know of this place.
 * @property {() => Leaf} notices They stand above every view.
 * @property {() => Leaf} settings They stand under "This device".
 */

const OPEN_IT = () => ["Open Cranny from your applications, or run ", h("code", {}, "cranny ui"), "."];

/** @type {Host} */
export const host = {
  begin: (connect) => {
    addEventListener("hashchange", () => takeToken() && location.reload());
    takeToken();
    connect();
  },
  away: (link) =>
    link === "refused"
      ? gate("This address does not open Cranny", aside(OPEN_IT()))
      : gate(
          "Cranny is not running",
          aside("Nothing is saved or fetched until it is. ", OPEN_IT()),
          spinner("This page carries on by itself"),
        ),
  download: async (name) => inMemory(name),
  beforeJoining: () => [],
  notices: () => null,
  settings: () => null,
};
