// Why a request did not finish, and what to do on this page.

import { h } from "../lib/dom.js";
import { sentence } from "../lib/format.js";
import { match } from "../lib/variants.js";
import { note, p, prose } from "../parts/blocks.js";
import { hasDirectories } from "../service/live.js";

/** @import { Failure } from "#api" */

/** @type {(failure: Failure) => string} */
export const nextStep = ({ cure, hint }) =>
  cure
    ? match(cure, {
        Unneeded: () => "",
        Passphrase: () =>
          "If it is forgotten, this device must start anew and join again. What is saved stays in the space.",
        Login: () => "Nothing is lost. If that store’s key has changed, enter the new one on the space’s Overview.",
        Room: () => "Nothing is lost. Raise that store’s quota, or have an admin free old versions under Settings.",
        LookAgain: () => "Nothing was changed. Look at it again first.",
        Resume: () => "",
        JoinAgain: () =>
          `What is saved stays in the space${hasDirectories() ? ", and a folder keeps its files" : ""}. Get a new invite, and join again.`,
      })
    : (hint ?? "");

/** @type {(failure: Failure) => HTMLElement} */
export const showFailure = (failure) =>
  note(
    failure.kind === "Unfinished" ? "warn" : "bad",
    h("strong", {}, prose(sentence(failure.message))),
    nextStep(failure) && p(prose(nextStep(failure))),
  );
