// The side bar, and beside it the view that the address names.

import { host } from "../host.js";
import { fill, focus, h } from "../lib/dom.js";
import { baseName, count } from "../lib/format.js";
import { href, route } from "../lib/route.js";
import { aside, button, stack } from "../parts/blocks.js";
import { shortPath } from "../parts/folder-field.js";
import { icon } from "../parts/icons.js";
import { task } from "../parts/task.js";
import { tray } from "../parts/tray.js";
import { detailsOf, hasDirectories, observe, reportOf, spaces, thisDevice, watch } from "../service/live.js";
import { verdict } from "../words/verdict.js";
import { addSpace, offerArrival } from "./add-space.js";
import { needs } from "./attention.js";
import { cards } from "./cards.js";
import { deleted } from "./deleted.js";
import { device } from "./device.js";
import { files } from "./files.js";
import { fleet } from "./fleet.js";
import { links } from "./links.js";
import { overview } from "./overview.js";
import { people } from "./people.js";
import { settings } from "./settings.js";
import { stores } from "./stores.js";
import { taken } from "./taken.js";
import { travel } from "./travel.js";

/** @import { Child } from "../lib/dom.js" */
/** @import { Icon } from "../parts/icons.js" */

/** @type {Record<string, [string, (folder: string) => Child, Icon]>} */
const TABS = {
  overview: ["Overview", overview, "info"],
  files: ["Files", files, "folder"],
  deleted: ["Deleted", deleted, "bin"],
  people: ["People", people, "people"],
  links: ["Links", links, "link"],
  stores: ["Stores", stores, "store"],
  settings: ["Settings", settings, "gear"],
};

/** @type {Record<string, [string, () => Child, Icon]>} */
const PAGES = {
  add: ["Add a space", addSpace, "plus"],
  taken: ["A device was taken", taken, "shield"],
  cards: ["Cards", cards, "card"],
  fleet: ["Fleet", fleet, "people"],
  travel: ["Travel", travel, "suitcase"],
  device: ["This device", device, "laptop"],
};

/** A space's settings are about its directory and its upkeep, which a browser has no part in. */
const tabs = () =>
  hasDirectories() ? Object.keys(TABS) : ["files", "overview", "deleted", "people", "links", "stores"];

/** The route, or the nearest that exists. */
const place = () => {
  const { view, space } = route();
  if (Object.hasOwn(PAGES, view)) return { view, space: -1 };
  if (spaces().length === 0) return { view: "add", space: -1 };
  return space in spaces() && tabs().includes(view) ? { view, space } : { view: tabs()[0], space: 0 };
};

/** @type {() => HTMLElement} */
export const frame = () => {
  const [side, main] = [h("nav", { id: "side", "aria-label": "Spaces and this device" }), h("main")];
  const toggle = () => menu.setAttribute("aria-expanded", `${menu.ariaExpanded !== "true"}`);
  /** @type {HTMLButtonElement} */
  const menu = button(icon("menu"), toggle, {
    "aria-label": "Menu",
    "aria-controls": "side",
    "aria-expanded": "false",
  });
  window.onhashchange = () => {
    if (!main.isConnected) return;
    menu.ariaExpanded = "false";
    fill(side, sideBar());
    fill(main, content());
    if (!main.contains(document.activeElement)) focus(main);
    scrollTo(0, 0);
    showRole();
    offerArrival();
  };
  queueMicrotask(offerArrival);
  watch(() => [spaces(), isOperator(), spaces().map((it) => [verdict(reportOf(it)), needs(it)])], sideBar, side);
  watch(() => [spaces(), thisDevice()?.device], content, main);
  const alarm = h("a", { class: "taken", href: href("taken") }, icon("shield"), PAGES.taken[0]);
  const brand = h(
    "div",
    { class: "brand" },
    menu,
    h("img", { src: "icon.svg", alt: "" }),
    h("a", { href: href(tabs()[0]) }, "Cranny"),
    alarm,
  );
  return h(
    "div",
    { class: "frame" },
    h(
      "header",
      {},
      button("Skip to the content", () => focus(main), { class: "skip" }),
      brand,
      side,
    ),
    main,
    tray,
  );
};

/** The style hides what this role would only be refused. */
const showRole = () => {
  const role = detailsOf(spaces()[place().space])?.role;
  if (role || place().space < 0) document.body.dataset.role = role ?? "";
};
observe(showRole);

const isOperator = () => spaces().some((it) => detailsOf(it)?.is_office);

const sideBar = () => {
  const { view, space } = place();
  /** @type {(name: string) => HTMLElement} */
  const page = (name) =>
    h(
      "a",
      { href: href(name), class: name, "aria-current": view === name && "page" },
      icon(PAGES[name][2]),
      PAGES[name][0],
    );
  const rows = spaces().map((folder, index) => {
    const { name, tone } = verdict(reportOf(folder));
    const asks = needs(folder) > 0 && ` · ${count(needs(folder), "thing needs", "things need")} you`;
    const label = h("span", {}, baseName(folder), h("small", {}, name, asks));
    return h(
      "a",
      { href: href(tabs()[0], index), "aria-current": index === space && "true" },
      h("span", { class: `dot ${tone}` }),
      label,
    );
  });
  return [
    h("div", {}, h("p", {}, "Spaces"), rows, page("add")),
    h("div", {}, page("taken"), isOperator() && page("fleet"), page("cards"), page("travel"), page("device")),
  ];
};

const content = () => {
  const { view, space } = place();
  if (space < 0) return [host.notices(), h("h1", {}, PAGES[view][0]), h("div", { class: "view" }, PAGES[view][1]())];
  const folder = spaces()[space];
  const links = tabs().map((name) =>
    h("a", { href: href(name, space), "aria-current": name === view && "page" }, icon(TABS[name][2]), TABS[name][0]),
  );
  const reveal = button([icon("folder"), "Open folder"], () => task("Opening the folder", { Reveal: { folder } }));
  return [
    host.notices(),
    hasDirectories()
      ? h("div", { class: "heading title" }, stack(h("h1", {}, baseName(folder)), aside(shortPath(folder))), reveal)
      : h("div", { class: "heading title" }, h("h1", {}, baseName(folder)), standing(folder, space)),
    h("nav", { class: "tabs", "aria-label": "This space" }, links),
    h("div", { class: "view" }, TABS[view][1](folder)),
  ];
};

/**
 * Whether the work is safe, in a word or two.
 * @type {(folder: string, space: number) => HTMLElement}
 */
const standing = (folder, space) =>
  watch(
    () => ({ ...verdict(reportOf(folder)), asks: needs(folder) }),
    ({ name, tone, icon: picture, asks }) => {
      const [words, manner] = asks > 0 && tone === "good" ? ["Needs you", "warn"] : [name, tone];
      return h(
        "a",
        { class: `badge standing ${manner}`, href: href("overview", space) },
        icon(manner === tone ? picture : "alert"),
        words,
      );
    },
  );
