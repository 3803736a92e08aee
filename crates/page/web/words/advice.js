// The service's advice names commands and their options. This says the same with what a page has.

/** The options that a page has as boxes to tick. */
export const OPTIONS = {
  "--again": "They have enrolled before",
  "--delete-unsynced": "Also delete what was never saved",
  "--distrust-its-clock": "Also those that are dated before the loss",
  "--force": "Go ahead despite any risk",
  "--last-admin": "Go ahead even if it is the last admin",
  "--offline": "No store can be reached",
  "--revoked": "This device has been revoked",
  "--with-key": "Let it hold a store’s key",
};

/**
 * Where a page does what a command does. The first that begins a command counts.
 * @type {Array<[RegExp, string]>}
 */
const PLACES = [
  [/^revoke .*--without/, "“Go on without”"],
  [/^revoke/, "“A device was taken”"],
  [/^org join/, "Enrol under “This device”"],
  [/^role/, "Role under People"],
  [/^invite .*--cancel/, "Cancel under People"],
  [/^invite --mine/, "an invite for a device of your own"],
  [/^devices --checked/, "“They all belong” on the Overview"],
  [/^(devices|invite)/, "People"],
  [/^status/, "Overview"],
  [/^ls/, "Files"],
  [/^share/, "Share"],
  [/^history/, "History"],
  [/^unshare/, "“End the link”"],
  [/^page(?! --)/, "“Name the page”"],
  [/^card new/, "“Make a card” under Cards"],
  [/^card cancel/, "“Cancel it” under Cards"],
  [/^card/, "Cards"],
  [/^travel/, "Travel"],
  [/^join/, "“Join with an invite”"],
  [/^pair/, "“Pair a new device”"],
  [/^lock/, "“Lock now”"],
  [/^unlock/, "Unlock"],
];

/**
 * The same, for what only a device with directories does.
 * @type {Array<[RegExp, string]>}
 */
const PLACES_ON_COMPUTER = [
  [/^store add/, "“Add a store”"],
  [/^store check/, "“Test them” under Stores"],
  [/^store credential/, "“Replace the shared key” under Stores"],
  [/^store destroyed/, "“It is gone for good” under Stores"],
  [/^store login/, "“A key for this device alone” under Stores"],
  [/^store remove/, "“Stop using it” under Stores"],
  [/^store restored/, "“Mend it” under Stores"],
  [/^store/, "Stores"],
  [/^check/, "“Check every copy”"],
  [/^compact/, "“Free old versions”"],
  [/^forget/, "“Stop syncing”"],
  [/^(get|follow)/, "Fetch"],
  [/^evict/, "“Free up”"],
  [/^(deletions|resume)/, "Overview"],
  [/^org attach/, "Attach under Settings"],
  [/^attach/, "“Find it” under Settings"],
  [/^lender on/, "Lend under Settings"],
  [/^lender off/, "“Stop lending” under Settings"],
  [/^restore/, "“Go back in time” under Settings"],
  [/^signpost/, "Signpost under Settings"],
  [/^upgrade/, "Upgrade under Settings"],
  [/^recover/, "“Recover with a kit”"],
  [/^create/, "“Make a new space”"],
];

const COMMAND = /(\b[Rr]un |\b[Ll]eave )?`cranny ([^`]*)`( running)?/g;

let hasDirectories = true;

/** @type {(has: boolean) => void} */
export const adviseFor = (has) => {
  hasDirectories = has;
};

/** @type {(command: string) => string} */
const placeOf = (command) => {
  const [anywhere, onComputer] = [PLACES, PLACES_ON_COMPUTER].map((all) => all.find(([it]) => it.test(command))?.[1]);
  if (onComputer) return hasDirectories ? onComputer : `${onComputer} (on Linux)`;
  return anywhere ?? "the Cranny program";
};

/** @type {(whole: string, verb: string | undefined, command: string) => string} */
const reword = (_, verb, command) => {
  const isSyncing = /^(sync|run)\b/.test(command);
  if (!verb) return isSyncing ? "Cranny" : placeOf(command);
  const step = isSyncing ? "let Cranny sync" : `use ${placeOf(command)}`;
  return /^[A-Z]/.test(verb) ? step[0].toUpperCase() + step.slice(1) : step;
};

/** @type {(text: string) => string} */
export const advice = (text) =>
  text
    .replace(/`cranny (sync|run)` or `cranny (sync|run)`/g, "`cranny run`")
    .replace(/again or `cranny sync`/g, "again")
    .replace(COMMAND, reword)
    .replace(/\b([Rr])un (this|it) again/g, (_, first) => `${first === "R" ? "T" : "t"}ry again`)
    .replace(/\b([Aa])dd (?=`?--)/g, (_, first) => `${first === "A" ? "T" : "t"}ick `)
    .replace(/--staleness (\w+)/g, "allowing for only $1")
    .replace(/this later --since/g, "this later time")
    .replace(/`?--since( now| WHEN| \d+)?`?/g, (_, when) => (when === " now" ? "“Just now”" : "the time of the loss"))
    .replace(/(?<=^|[\s(])`?(--[a-z][a-z-]+)`?/g, (whole, name) =>
      Object.hasOwn(OPTIONS, name) ? `“${OPTIONS[/** @type {keyof typeof OPTIONS} */ (name)]}”` : whole,
    )
    .replace(/ \(os error \d+\)/g, "")
    .replace(/(?<=^|[\s"(])\/spaces\//g, (whole) => (hasDirectories ? whole : ""));
