// The content policy lets a worker start only from an address that has passed here.

/** @typedef {{ createScriptURL: (url: string) => string }} Policy */

/** @type {Policy} */
const rules = {
  createScriptURL: (url) => {
    if (new URL(url).origin !== location.origin || !url.startsWith("http"))
      throw new Error(`${url} is not this site's`);
    return url;
  },
};

/** @type {{ createPolicy: (name: string, rules: Policy) => Policy } | undefined} */
const trustedTypes = Reflect.get(globalThis, "trustedTypes");
const policy = trustedTypes?.createPolicy("own-scripts", rules) ?? rules;

/** @type {(url: URL) => string} */
export const ownScript = (url) => policy.createScriptURL(url.href);
