// Where the user is.
//
// A browser writes its history to the disk, where it would outlast `travel`. So an address has only a view
// and a space's number, and the names of folders stay in this page's memory.

/** @typedef {{ view: string, space: number, path: string }} Route */

const paths = [""];

/** @type {(view: string, space?: number, path?: string) => string} */
export const href = (view, space = 0, path = "") => {
  if (!paths.includes(path)) paths.push(path);
  return `#${view}/${space}/${paths.indexOf(path)}`;
};

/** @type {(view: string, space?: number) => void} */
export const go = (view, space) => location.assign(href(view, space));

/** @type {() => Route} */
export const route = () => {
  const [view, space, path] = location.hash.slice(1).split("/");
  return { view: view || "overview", space: Number(space) || 0, path: paths[Number(path)] ?? "" };
};
