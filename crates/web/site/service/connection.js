// Takes the place of the local page's connection. The service is in a worker of this tab.

const RESTART_MS = 400;

let worker;
let lastNumber = 0;
const lines = new Map();

/** Opens a line for one call. `hear` gets `null` if it breaks off. */
export const openLine = (hear) => {
  const [number, own] = [++lastNumber, worker];
  lines.set(number, hear);
  if (!own) queueMicrotask(() => hear(null));
  const send = (order) => own?.postMessage([number, order]);
  return { send, close: () => lines.delete(number) && send("HangUp") };
};

/** The origin guards the device, so the address bar holds no token. */
export const takeToken = () => false;

/** One tab holds the device, and the others wait. A worker that has ended is started again, as after a crash. */
export const stayConnected = (tell) =>
  navigator.locks.request("device", async () => {
    for (;;) {
      const why = await runWorker(() => tell("up"));
      tell("down", why);
      await new Promise((wake) => setTimeout(wake, RESTART_MS));
    }
  });

/** Gives the reason why it ended. */
const runWorker = async (onReady) => {
  const own = new Worker(new URL("../worker.js", import.meta.url), { type: "module" });
  const why = await new Promise((end) => {
    own.onerror = (event) => end(event.message);
    own.onmessage = ({ data }) => {
      if (Array.isArray(data)) return lines.get(data[0])?.(data[1]);
      if ("halted" in data) return end(data.halted);
      worker = own;
      onReady();
    };
  });
  // This also stops its requests that are under way.
  own.terminate();
  worker = undefined;
  for (const hear of [...lines.values()]) hear(null);
  return why;
};
