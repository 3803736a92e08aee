// A space's stores: their health, their keys, and changing which it uses.

import { sentence, span } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { badge, button, list, p, prose, row, section } from "../parts/blocks.js";
import { dialog, formDialog } from "../parts/dialog.js";
import { field, input, tick } from "../parts/form.js";
import { query } from "../parts/query.js";
import { credentialFields, storeFields } from "../parts/store-fields.js";
import { task } from "../parts/task.js";
import { hasDirectories, whileShown } from "../service/live.js";
import { usage } from "./usage.js";

/** @import * as api from "#api" */

/** @type {Record<api.stores.Job, string>} */
const JOBS = {
  Home: "Holds keys and files",
  Content: "Holds files",
  ContentOnly: "Holds only large files",
  Draining: "Being emptied",
  Removed: "Removed",
  Destroyed: "Destroyed",
};

/** @type {(folder: string) => HTMLElement[]} */
export const stores = (folder) => {
  const listing = query(
    () => ({ ListStores: { folder } }),
    (replies) => only(only(replies, "Stores"), "Listed").map(([, all]) => list(all.map((it) => storeRow(folder, it)))),
  );
  whileShown(listing.element, listing.freshen);
  const test = () => task("Testing the stores", { CheckStores: { urls: [], folders: [folder], staleness: null } });
  return [
    section(
      "Stores",
      hasDirectories() && [
        button("Test them", test),
        button("Add a store…", () => add(folder), { class: "for-admins" }),
      ],
      listing.element,
    ),
    usage(folder),
  ];
};

/** @type {(url: string) => void} */
export const logIn = (url) => withCredential("A key for this device", url, { Login: { url, forget: false } });

/** @type {(title: string, url: string, request: api.Request) => void} */
const withCredential = (title, url, request) => {
  const credential = credentialFields(url);
  formDialog(title, [p(url), credential.element], "Use this key", () =>
    task(title, request, { env: credential.env() }),
  );
};

/** @type {(folder: string) => void} */
const add = (folder) => {
  const store = storeFields();
  const contentOnly = tick("Keep only large files there, as suits a consumer drive");
  formDialog("Add a store", [store.element, contentOnly.element], "Add it", () => {
    const AddStore = { folder, url: store.url(), staleness: null, content_only: contentOnly.box.checked };
    return task("Adding the store", { AddStore }, { env: store.env() });
  });
};

/** @type {(folder: string, it: api.stores.Listed) => HTMLElement} */
const storeRow = (folder, it) => {
  const facts = [
    JOBS[it.job],
    it.staleness.secs > 0 && `answers may be ${span(it.staleness.secs)} old`,
    it.can_list && "can list",
    it.can_undelete && "can undelete",
    it.has_own_credential && "this device has its own key",
  ];
  return row(
    "store",
    [it.url, it.trouble && badge("Failing", "bad")],
    it.trouble ? prose(sentence(it.trouble)) : facts.filter(Boolean).join(" · "),
    hasDirectories() &&
      it.job !== "Destroyed" &&
      button("Manage…", () => manage({ folder, url: it.url }, it.has_own_credential)),
  );
};

/** @type {(place: api.stores.Place, hasOwnKey: boolean) => void} */
const manage = (place, hasOwnKey) => {
  const { url } = place;
  /** @type {(label: string, request: api.Request) => HTMLElement} */
  const run = (label, request) => button(label, () => task(url, request));
  const replace = () =>
    withCredential("A new key for everyone", url, { ReplaceCredential: { ...place, per_device: false } });
  dialog(
    url,
    list(
      row("key", "Replace the shared key", "Every device gets the new one.", button("Replace…", replace)),
      row(
        "key",
        "A key for this device alone",
        null,
        button("Enter…", () => logIn(url)),
        hasOwnKey && run("Forget", { Login: { url, forget: true } }),
      ),
      row(
        "shield",
        "A revoked device’s own key is cancelled",
        "Its revocation waits for your word.",
        button("Say so…", () => cancelled(place)),
      ),
      row(
        "clock",
        "It has gone back to a backup",
        "Cranny sweeps and refills it.",
        run("Mend it", { StoreRestored: place }),
      ),
      row(
        "close",
        "Stop using it",
        "Everything moves to the other stores first.",
        run("Remove…", { RemoveStore: place }),
      ),
      row("alert", "It is gone for good", "Nothing waits for it any more.", run("Say so…", { StoreDestroyed: place })),
    ),
  );
};

/** @type {(place: api.stores.Place) => void} */
const cancelled = (place) => {
  const device = input({ placeholder: "ana/laptop" });
  const hint = "Say this only once you have cancelled its access at the provider.";
  formDialog("Its access is cancelled", field("The revoked device", device, hint), "It is cancelled", () =>
    task("Noting that", { AccessCancelled: { ...place, devices: [device.value] } }),
  );
};
