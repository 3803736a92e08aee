// The side bar, and beside it the view that the address names.

import { fill, focus, h } from "../lib/dom.js";
import { baseName, count } from "../lib/format.js";
import { href, route } from "../lib/route.js";
import { aside, button, stack } from "../parts/blocks.js";
import { shortPath } from "../parts/folder-field.js";
import { icon } from "../parts/icons.js";
import { task } from "../parts/task.js";
import { reportOf, spaces, thisDevice, watch } from "../service/live.js";
import { verdict } from "../words/verdict.js";
import { addSpace } from "./add-space.js";
import { needs } from "./attention.js";
import { cards } from "./cards.js";
import { deleted } from "./deleted.js";
import { device } from "./device.js";
import { files } from "./files.js";
import { links } from "./links.js";
import { overview } from "./overview.js";
import { people } from "./people.js";
import { settings } from "./settings.js";
import { stores } from "./stores.js";
import { taken } from "./taken.js";
import { travel } from "./travel.js";

/** @import { Child } from "../lib/dom.js" */

/** @type {Record<string, [string, (folder: string) => Child]>} */
const TABS = {
  overview: ["Overview", overview],
  files: ["Files", files],
  deleted: ["Deleted", deleted],
  people: ["People", people],
  links: ["Links", links],
  stores: ["Stores", stores],
  settings: ["Settings", settings],
};

/** @type {Record<string, [string, () => Child, import("../parts/icons.js").Icon]>} */
const PAGES = {
  add: ["Add a space", addSpace, "plus"],
  taken: ["A device was taken", taken, "shield"],
  cards: ["Cards", cards, "card"],
  travel: ["Travel", travel, "suitcase"],
  device: ["This device", device, "laptop"],
};

/** The route, or the nearest that exists. */
const place = () => {
  const { view, space } = route();
  if (Object.hasOwn(PAGES, view)) return { view, space: -1 };
  if (spaces().length === 0) return { view: "add", space: -1 };
  return space in spaces() && Object.hasOwn(TABS, view) ? { view, space } : { view: "overview", space: 0 };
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
  };
  watch(() => [spaces(), spaces().map((it) => [verdict(reportOf(it)), needs(it)])], sideBar, side);
  watch(() => [spaces(), thisDevice()?.device], content, main);
  const brand = h("div", { class: "brand" }, h("img", { src: "icon.svg", alt: "" }), "Cranny", menu);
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
  );
};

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
      { href: href("overview", index), "aria-current": index === space && "true" },
      h("span", { class: `dot ${tone}` }),
      label,
    );
  });
  return [
    h("div", {}, h("p", {}, "Spaces"), rows, page("add")),
    h("div", {}, page("taken"), page("cards"), page("travel"), page("device")),
  ];
};

const content = () => {
  const { view, space } = place();
  if (space < 0) return [h("h1", {}, PAGES[view][0]), h("div", { class: "view" }, PAGES[view][1]())];
  const folder = spaces()[space];
  const tabs = Object.entries(TABS).map(([name, [label]]) =>
    h("a", { href: href(name, space), "aria-current": name === view && "page" }, label),
  );
  const reveal = button([icon("folder"), "Open folder"], () => task("Opening the folder", { Reveal: { folder } }));
  return [
    h("div", { class: "heading title" }, stack(h("h1", {}, baseName(folder)), aside(shortPath(folder))), reveal),
    h("nav", { class: "tabs", "aria-label": "This space" }, tabs),
    h("div", { class: "view" }, TABS[view][1](folder)),
  ];
};
