// The service worker, which keeps the site's files. A new release waits until its user says so, or every tab has closed.

import { fill } from "../lib/dom.js";
import { actions, button, note, p, stack } from "../parts/blocks.js";
import { ownScript } from "./scripts.js";

export const updateNotice = stack();

/** @type {Promise<ServiceWorkerRegistration | undefined>} A browser may have none, or refuse it. */
export let registered = Promise.resolve(undefined);

export const keepSite = () => {
  const workers = navigator.serviceWorker;
  if (!workers) return;
  let isControlled = Boolean(workers.controller);
  // No tab may go on with an earlier release, which may not read what the later one has stored.
  workers.oncontrollerchange = () => {
    if (isControlled) location.reload();
    isControlled = true;
  };
  registered = workers.register(ownScript(new URL("service-worker.js", document.baseURI))).catch(() => undefined);
  registered.then((it) => it && watchForUpdates(it));
};

/** @type {(registration: ServiceWorkerRegistration) => void} */
const watchForUpdates = (registration) => {
  const look = () => {
    const { active, installing, waiting } = registration;
    installing?.addEventListener("statechange", look, { once: true });
    const take = button("Update now", () => waiting?.postMessage("take over"));
    fill(updateNotice, active && waiting && note("busy", p("A new version of Cranny is ready."), actions(take)));
  };
  registration.onupdatefound = look;
  look();
  // An installed app is seldom loaded anew.
  document.addEventListener("visibilitychange", () => document.hidden || registration.update().catch(() => {}));
};
