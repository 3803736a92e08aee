// The answer to "is my work safe?". Each state has the name that the command gives it.

import { count } from "../lib/format.js";

/** @import { status } from "#api" */
/** @typedef {{ name: string, text: string, tone: import("../parts/blocks.js").Tone, icon: import("../parts/icons.js").Icon }} Verdict */

/** @type {(report: status.Report | undefined) => Verdict} */
export const verdict = (report) => {
  if (!report) return { name: "Checking…", text: "Cranny has not answered yet.", tone: "plain", icon: "clock" };
  const work = unsaved(report.queued);
  const [name, saved] = report.open?.unread_bytes
    ? ["Partly checked", "All work that shows is saved"]
    : ["Safe", "All your work is saved"];
  /** @type {Record<status.State, Verdict>} */
  const all = {
    "in-sync": { name, text: `${saved}.`, tone: "good", icon: "check" },
    fetching: {
      name,
      text: `${saved}, and others’ ${report.is_running ? "is on its way" : "waits until Cranny syncs"}.`,
      tone: "good",
      icon: "down",
    },
    unchecked: {
      name: "Not checked",
      text: "This space is large, so Cranny looks through all of it only when you ask.",
      tone: "plain",
      icon: "info",
    },
    queued: { name: "Not saved yet", text: work, tone: report.trouble ? "warn" : "busy", icon: "up" },
    "needs-attention": { name: "Needs attention", text: "Everything else is saved.", tone: "warn", icon: "alert" },
    joining: { name: "Joining", text: "This device has not been let in yet.", tone: "busy", icon: "clock" },
    offline: { name: "Not up to date", text: work, tone: "warn", icon: "alert" },
    stopped: { name: "Stopped", text: work, tone: "bad", icon: "alert" },
    revoked: {
      name: "Revoked",
      text: "This device is out of the space. Its files no longer sync.",
      tone: "bad",
      icon: "lock",
    },
  };
  return all[report.state];
};

/** @type {(queued: number | null) => string} */
const unsaved = (queued) => {
  if (queued === null) return "Changes here may not be saved.";
  return queued
    ? `${count(queued, "change is", "changes are")} only on this device.`
    : "No change is waiting to be saved.";
};
