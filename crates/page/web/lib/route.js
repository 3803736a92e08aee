// Where the user is.
//
// A browser writes its history to the disk, where it would outlast `travel`. So an address has only a view
// and a space's number, and the names of folders stay in this page's memory.

/** @typedef {{ view: string, space: number, path: string, isForgotten: boolean }} Route */

/** The invite or the pairing code that the address came with, until it has been offered. */
export const arrival = { code: "" };

const paths = [""];
/** It tells this load's numbers from those that the history has of earlier ones. */
const first = Math.floor(Math.random() * 1e6) * 1e3;

/** @type {(view: string, space?: number, path?: string) => string} */
export const href = (view, space = 0, path = "") => {
  if (!paths.includes(path)) paths.push(path);
  return `#${view}/${space}/${path ? first + paths.indexOf(path) : 0}`;
};

/** @type {(view: string, space?: number) => void} */
export const go = (view, space) => location.assign(href(view, space));

/** @type {() => Route} */
export const route = () => {
  const [view, space, number] = location.hash.slice(1).split("/");
  const path = Number(number) ? paths[Number(number) - first] : "";
  return { view, space: Number(space) || 0, path: path ?? "", isForgotten: path === undefined };
};
