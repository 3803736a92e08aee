// Which lines two texts share.

/** Past this many pairs of lines, all that lies between the first and last change counts as changed. */
const PAIRS_MAX = 4_000_000;

/** @typedef {{ left: string[], right: string[], isSame: boolean }} Stretch */

/**
 * Both texts in full, as stretches that are by turns the same and different.
 * @type {(left: string[], right: string[]) => Stretch[]}
 */
export const stretches = (left, right) => {
  /** @type {Stretch[]} */
  const all = [];
  let [x, y] = [0, 0];
  for (const [i, j] of [...sharedLines(left, right), [left.length, right.length]]) {
    if (i > x || j > y) all.push({ left: left.slice(x, i), right: right.slice(y, j), isSame: false });
    if (i === left.length) break;
    if (!all.at(-1)?.isSame) all.push({ left: [], right: [], isSame: true });
    all.at(-1)?.left.push(left[i]);
    all.at(-1)?.right.push(right[j]);
    [x, y] = [i + 1, j + 1];
  }
  return all;
};

/**
 * @param {string[]} left
 * @param {string[]} right
 * @returns {Generator<[number, number]>}
 */
function* sharedLines(left, right) {
  const shorter = Math.min(left.length, right.length);
  let [head, tail] = [0, 0];
  for (; head < shorter && left[head] === right[head]; head++) yield [head, head];
  while (head + tail < shorter && left.at(-1 - tail) === right.at(-1 - tail)) tail++;
  const [a, b] = [left, right].map((lines) => lines.slice(head, lines.length - tail));
  if (a.length * b.length <= PAIRS_MAX) for (const [i, j] of longestCommon(a, b)) yield [head + i, head + j];
  for (; tail > 0; tail--) yield [left.length - tail, right.length - tail];
}

/**
 * @param {string[]} a
 * @param {string[]} b
 * @returns {Generator<[number, number]>}
 */
function* longestCommon(a, b) {
  const best = Array.from({ length: a.length + 1 }, () => new Uint16Array(b.length + 1));
  for (let i = a.length - 1; i >= 0; i--) {
    for (let j = b.length - 1; j >= 0; j--) {
      best[i][j] = a[i] === b[j] ? best[i + 1][j + 1] + 1 : Math.max(best[i + 1][j], best[i][j + 1]);
    }
  }
  for (let i = 0, j = 0; i < a.length && j < b.length;) {
    if (a[i] === b[j]) yield [i++, j++];
    else if (best[i + 1][j] >= best[i][j + 1]) i++;
    else j++;
  }
}
