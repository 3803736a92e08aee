// The offer of a keeper, with its price.

import { size, span } from "../lib/format.js";

/** @import { upkeep } from "#api" */

export const KEEPER_PRICE =
  "A keeper can read the space, a removal waits for every keeper, and losing one moves everything. A removal then misses older files that a store gets back from part of a backup, or puts over 16 minutes late.";

/** @type {Record<upkeep.Occasion, string>} */
export const OCCASIONS = {
  Large: "Each removal of a device moves this whole space",
  ManyDevices: "If a device is lost, all saves wait for an admin",
  AdminsSeldomOn: "The admins are seldom on, and saves wait for one if a device is lost",
};

/** @type {(offer: upkeep.KeeperOffer) => string} */
export const offerWords = ({ done_now, done_with_keeper, bytes_a_second }) =>
  `A keeper, an admin’s computer that stays on, would help. With an admin on, a removal takes about ${span(done_now.secs)} at ${size(bytes_a_second)} a second, and longer as the space grows. With a keeper it stays at about ${span(done_with_keeper.secs)}. ${KEEPER_PRICE}`;
