// Keeps the site's files, all of one release, and turns a tab's pieces into a download. It holds no key.
//
// `assemble.js` writes RELEASE, FILES and POLICY above this.

const scope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
const top = scope.registration.scope;

/** @type {Map<string, { name: string, size: number | null, port: MessagePort }>} */
const offers = new Map();

/** A release of which one file is missing or another's is not kept at all. */
const keep = async () => {
  const fetched = await Promise.all(
    Object.entries(FILES).map(async ([path, integrity]) => {
      const response = await fetch(top + path, { integrity, cache: "no-cache" });
      if (!response.ok) throw new Error(`${path} is missing`);
      return /** @type {const} */ ([top + path, confined(path, response)]);
    }),
  );
  const cache = await caches.open(RELEASE);
  await Promise.all(fetched.map(([url, response]) => cache.put(url, response)));
};

/**
 * Gives a file the headers that a static host may lack.
 * @type {(path: string, response: Response) => Response}
 */
const confined = (path, response) => {
  if (path !== "" && !path.endsWith("/worker.js")) return response;
  const headers = {
    "content-type": path ? "text/javascript" : "text/html; charset=utf-8",
    "content-security-policy": `${POLICY}; frame-ancestors 'none'`,
  };
  return new Response(response.body, { headers });
};

scope.addEventListener("install", (event) => {
  event.waitUntil(keep());
  // A request to a store should not wait for this worker to wake, where no lease would stop it.
  const others = { condition: { not: { urlPattern: `${top}*` } }, source: "network" };
  Promise.resolve(Reflect.get(event, "addRoutes")?.call(event, others)).catch(() => {});
});

scope.addEventListener("activate", (event) => {
  // A tab with unsaved work may still run the release before this one.
  const prune = async () => {
    const earlier = (await caches.keys()).filter((it) => it.startsWith("release-") && it !== RELEASE);
    await Promise.all(earlier.slice(0, -1).map((it) => caches.delete(it)));
  };
  event.waitUntil(Promise.all([prune(), scope.clients.claim()]));
});

scope.addEventListener("message", ({ data, ports: [port] }) => {
  if (data === "take over") scope.skipWaiting();
  if (!port) return;
  offers.set(`download/${data.id}`, { ...data, port });
  port.postMessage("ready");
});

scope.addEventListener("fetch", (event) => {
  const { url, method } = event.request;
  if (method !== "GET" || !url.startsWith(top)) return;
  const path = url
    .slice(top.length)
    .replace(/[?#].*/, "")
    .replace(/^index\.html$/, "");
  const kept = caches.match(top + path, Object.hasOwn(FILES, path) ? { cacheName: RELEASE } : {});
  event.respondWith(path.startsWith("download/") ? download(path) : kept.then((it) => it ?? fetch(event.request)));
});

/** @type {(path: string) => Response} */
const download = (path) => {
  const offer = offers.get(path);
  if (!offer) return new Response(null, { status: 204 });
  offers.delete(path);
  const { name, size, port } = offer;
  const body = new ReadableStream({
    start: (stream) => {
      port.onmessage = ({ data }) => {
        if (data === "fail") stream.error(new Error("the download has failed"));
        else if (data === "end") stream.close();
        else stream.enqueue(data);
      };
    },
    pull: () => port.postMessage("more"),
    cancel: () => port.postMessage("cancelled"),
  });
  const spelled = encodeURIComponent(name).replace(/['()*]/g, (it) => `%${it.charCodeAt(0).toString(16)}`);
  // Never inline: a colleague's HTML or SVG would run with this origin's storage.
  const headers = {
    "content-type": "application/octet-stream",
    "content-disposition": `attachment; filename*=UTF-8''${spelled}`,
    "content-security-policy": "default-src 'none'",
    "x-content-type-options": "nosniff",
    ...(size !== null && { "content-length": `${size}` }),
  };
  return new Response(body, { headers });
};
