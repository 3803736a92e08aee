// Line drawings on a grid of 24.

import { svg } from "../lib/dom.js";

const CIRCLE = "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18z";

const PATHS = {
  alert: "M12 4 2.5 20h19zM12 10v4.5M12 17.3v.2",
  bin: "M4 7h16M9.5 7V4h5v3M6 7l1 13h10l1-13M10 11v5.5M14 11v5.5",
  camera: "M3 8h4l1.5-2.5h7L17 8h4v11H3zm9 2a3.2 3.2 0 1 0 0 6.4 3.2 3.2 0 0 0 0-6.4z",
  card: "M3 6h18v12.5H3zM6.5 10h4v4.5h-4zM14 10.5h3.5M14 14h3.5",
  check: "m5 12.5 4.5 4.5L19 7.5",
  clock: `${CIRCLE}M12 7v5l3 2`,
  close: "m6 6 12 12M18 6 6 18",
  down: "M12 4v11m-4.5-4.5L12 15l4.5-4.5M5 20h14",
  file: "M6 3h8l5 5v13H6zM14 3v5h5",
  folder: "M3 5.5h6.5l2 2.5H21v11H3z",
  gear: "M4 7h9m4 0h3M4 17h3m4 0h9M15 4.5v5M9 14.5v5",
  info: `${CIRCLE}M12 11v5.5M12 7.7v.2`,
  key: "M8 11a4.5 4.5 0 1 0 0 9 4.5 4.5 0 0 0 0-9zm3.2 1.3L20 3.5M16.5 7l3 3",
  laptop: "M5 5.5h14V16H5zM2.5 19h19",
  link: "m9.5 14.5 5-5M11 6.5l1.5-1.5a4.5 4.5 0 0 1 6.5 6.5L17.5 13M13 17.5 11.5 19A4.5 4.5 0 0 1 5 12.5L6.5 11",
  lock: "M5.5 11h13v9.5h-13zM8 11V7.5a4 4 0 0 1 8 0V11",
  mail: "M3 5.5h18v13H3zm0 1 9 7 9-7",
  menu: "M4 7h16M4 12h16M4 17h16",
  more: "M12 5a.7.7 0 1 0 .01 0M12 11.3a.7.7 0 1 0 .01 0M12 17.6a.7.7 0 1 0 .01 0",
  pen: "m4 20 1-4.5L16.5 4 20 7.5 8.5 19zM14 6.5l3.5 3.5",
  people:
    "M9 4.5a3.5 3.5 0 1 0 0 7 3.5 3.5 0 0 0 0-7zM2.5 20c0-7 13-7 13 0M16 5a3.3 3.3 0 0 1 0 6.3M18 15c2 .8 3.5 2.4 3.5 5",
  picture: "M3.5 5h17v14h-17zm0 11 5-5 4.5 4.5 2.5-2.5 5 5M15.5 9h.2",
  plus: "M12 5v14M5 12h14",
  shield: "M12 3 4.5 6v6c0 4.5 3 7.5 7.5 9 4.5-1.5 7.5-4.5 7.5-9V6zM12 8v4.5M12 15.5v.2",
  store: "M4 4.5h16v6H4zm0 9h16v6H4zM7.5 7.5h.2m-.2 9h.2",
  suitcase: "M3.5 8h17v11.5h-17zM9 8V4.5h6V8M8 8v11.5M16 8v11.5",
  up: "M12 16V5M7.5 9.5 12 5l4.5 4.5M5 20h14",
};

/** @typedef {keyof typeof PATHS} Icon */

/** @type {(name: Icon) => SVGElement} */
export const icon = (name) =>
  svg(
    "svg",
    { class: `icon icon-${name}`, viewBox: "0 0 24 24", "aria-hidden": "true" },
    svg("path", { d: PATHS[name] }),
  );
