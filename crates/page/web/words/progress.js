// What a request is doing.

import { count, size, span } from "../lib/format.js";
import { match } from "../lib/variants.js";

/** @import { Activity, Moving, Progress } from "#api" */

/** @type {(progress: Progress) => string} */
export const progressWords = (progress) =>
  match(progress, {
    AwaitingInviter: () => "Waiting for the inviter’s device to come online, and an admin’s if it is not one",
    AwaitingNewDevice: () => "Waiting for the new device",
    AwaitingOtherDevice: () => "Waiting for the other device",
    CatchingUp: () => "Catching up",
    ChangingKeys: () => "Changing the keys",
    CheckingFilesAreStored: () => "Checking that every file is stored",
    CopyingForLink: () => "Copying it for the link",
    CopyingVault: () => "Copying the vault to it",
    DestroyingKeys: () => "Destroying this device’s keys",
    EmptyingVault: ({ bytes_left }) => `Giving up the vault, which holds ${size(bytes_left)}`,
    FreeingOldVersions: () => "Freeing old versions",
    LettingIn: (name) => `Letting ${name} in`,
    LookingForChanges: () => "Looking for changes",
    LookingForDevice: () => "Looking for that device",
    LookingForEveryFile: () => "Looking for every file",
    MovingData: movingWords,
    MovingVaultOff: () => "Moving the vault off it",
    ReadingEveryCopy: () => "Reading every copy",
    ReadingHistory: () => "Reading the history",
    ReadingReports: () => "Reading the devices’ reports",
    Recovering: () => "Recovering the space",
    RetiringOldKeys: () => "Making the old keys worthless",
    Retrying: (why) => `Waiting: ${why}`,
    SavingChanges: () => "Saving changes",
    SavingInvite: () => "Saving the invite",
    Space: ([name, activity]) => `${name}: ${activityWords(activity)}`,
    Sweeping: () => "Sweeping and refilling it",
    TellingOperator: () => "Telling the organisation",
    TellingOthers: () => "Telling the other devices",
    TryingKit: () => "Trying the kit",
    TryingKitsStores: () => "Trying its stores",
    TryingStores: () => "Trying each store",
    UsingCard: () => "Cutting off the card’s device",
    WaitingFor: (what) => `Waiting for ${what}`,
  });

/** @type {(activity: Activity) => string} */
export const activityWords = (activity) =>
  match(activity, {
    AwaitingAdmin: (name) => `waiting for an admin’s device to let ${name} in`,
    CatchingUp: () => "catching up",
    Housekeeping: () => "finishing this device’s share of the housekeeping",
    Joining: () => "waiting for the other device, or for an admin’s",
    LookingForChanges: () => "looking for changes",
    Moving: movingWords,
    Transferring: (it) =>
      `${it.files_done.toLocaleString()} of ${count(it.files_total, "file")}, ${size(it.bytes_done)} of ${size(it.bytes_total)}`,
  });

/** @type {(moving: Moving) => string} */
export const movingWords = ({ bytes_left, time_left, helpers }) =>
  `${size(bytes_left)} left to re-encrypt${time_left ? `, about ${span(time_left.secs)}` : ""}, ${count(helpers, "device")} helping`;
