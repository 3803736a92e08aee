// Finding the open folder again after a reload. The browser keeps no name for that, only each folder's position in
// the one above it.

import { join } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { call } from "../service/call.js";

/** @import { browse } from "#api" */

/** @type {Map<string, number[]>} */
const positions = new Map();

/** @type {(folder: string, within: string, entries: browse.Entry[]) => void} The first that the service has listed. */
export const notePositions = (folder, within, entries) => {
  const above = within ? positions.get(join(folder, within)) : [];
  if (!above) return;
  window.history.replaceState(above, "");
  entries.filter((it) => !it.file).forEach((it, index) => void positions.set(join(folder, it.path), [...above, index]));
};

/** @type {(folder: string, limit: number) => Promise<string>} */
export const findAgain = async (folder, limit) => {
  const wanted = Array.isArray(window.history.state) ? window.history.state : [];
  let path = "";
  for (const [depth, index] of wanted.entries()) {
    const { replies } = await call({ Children: { folder: join(folder, path), after: null, limit } });
    const found = only(only(replies, "Browse"), "Entry").filter((it) => !it.file)[index];
    if (!found) break;
    path = found.path;
    positions.set(join(folder, path), wanted.slice(0, depth + 1));
  }
  return path;
};
