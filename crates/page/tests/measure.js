// Times the page in a large space: `node tests/measure.js DOCUMENTS DEVICES`.
//
// Each figure runs from a click or a key to the frame that shows the answer. A tenth of the documents lie in
// one folder, and one in a hundred is deleted. Every device joins for real, and is then switched off.

import fs from "node:fs";
import { open } from "./browser.js";
import { Computer, newsroom } from "./programs.js";

const REPEATS = 5;
const JOINS_AT_ONCE = 24;

const [documents, devices] = process.argv.slice(2).map(Number);
/** @type {Array<() => unknown>} */
const endings = [];
/** @type {import("./programs.js").Scope} */
const scope = { after: (end) => endings.unshift(end) };

/** @type {(index: number) => string} */
const pathOf = (index) =>
  index % 10 === 0 ? `inbox/mail ${index}.eml` : `desk ${index % 37}/story ${index % 199}/notes ${index}.txt`;

/** @type {(ana: Computer) => Promise<unknown>} */
const enrol = (ana) => {
  let next = 1;
  const work = async () => {
    for (let index = next++; index < devices; index = next++) {
      const joiner = new Computer({ after: () => {} });
      await joiner.json("init", `laptop-${index}`, "--member", `member-${index}`);
      await joiner.json("join", `${(await ana.json("invite", ana.space))[0].invite}`, joiner.space, "--names-only");
      fs.rmSync(joiner.dir, { recursive: true });
    }
  };
  return Promise.all(Array.from({ length: JOINS_AT_ONCE }, work));
};

/**
 * Runs in the page. It presses what has the label, or else types it into the search box.
 * @type {(step: { label: string, awaited: string }) => Promise<number>}
 */
const timeStep = async ({ label, awaited }) => {
  const frame = () => new Promise((drawn) => requestAnimationFrame(drawn));
  const control = Array.from(document.querySelectorAll("a, button")).find((it) =>
    (it.ariaLabel ?? it.textContent).startsWith(label),
  );
  const [box, began] = [document.querySelector("main input"), performance.now()];
  if (control instanceof HTMLElement) control.click();
  else if (box) Object.assign(box, { value: label }).dispatchEvent(new Event("input"));
  do await frame();
  while (!document.body.textContent.includes(awaited));
  await new Promise((painted) => setTimeout(painted));
  return performance.now() - began;
};

const last = pathOf(documents - 1);
const STEPS = [
  ["list the top of the space", "Files", "desk 36"],
  ["search for a common word", "notes", "These are the first"],
  ["search all for one file", `notes ${documents - 1}.`, last],
  ["a file's history", `History: ${last}`, "Current"],
  ["", "Dismiss", ""],
  ["deleted files", "Deleted", "by ana/desk"],
  ["", "Files", "desk 36"],
  ["list the largest folder", "inbox", "Next page"],
  ["its next page", "Next page", "Previous page"],
  ["list the people", "People", "member-1"],
  ["find a person", `member-${devices - 1}`, `laptop-${devices - 1}`],
  ["the devices to cut off", "A device was taken", "1 space"],
  ["the overview", "Newsroom", "on this device"],
];

try {
  const { ana } = await newsroom(scope, { "readme.txt": "" });
  await ana.url();
  await enrol(ana);
  await ana.kill();
  console.log(`${devices} devices after ${process.uptime().toFixed()} s`);
  for (let index = 0; index < documents; index++) ana.write({ [pathOf(index)]: `document ${index}\n` });
  await ana.json("sync");
  for (let index = 1; index < documents; index += 100) ana.remove(pathOf(index));
  await ana.json("deletions", ana.space, "--confirm");
  await ana.json("sync");
  console.log(`${documents} documents after ${process.uptime().toFixed()} s`);

  const { page } = await open(scope, await ana.url());
  const shown = () => page.waitForFunction(() => document.querySelector(".tiles a") && performance.now());
  await shown();
  /** @type {Array<[string, number]>} */
  const times = [];
  for (let round = 0; round < REPEATS; round++) {
    await page.reload();
    times.push(["load the page, with its status", Number(await (await shown()).jsonValue())]);
    for (const [name, label, awaited] of STEPS) times.push([name, await page.evaluate(timeStep, { label, awaited })]);
  }
  console.log("milliseconds: least, median, most");
  for (const name of new Set(times.map(([name]) => name).filter(Boolean))) {
    const own = times.flatMap((it) => (it[0] === name ? [Math.round(it[1])] : [])).sort((a, b) => a - b);
    console.log(`${name}: ${own[0]} ${own[REPEATS >> 1]} ${own.at(-1)}`);
  }
} finally {
  for (const end of endings) await end();
}
