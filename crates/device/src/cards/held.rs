//! Holding other people's cards, and using one when its traveller does not check in.

use std::{collections::BTreeMap, time::Duration};

use cranny_engine::{CardOutcome, CardUse, CheckIn, CheckIns, Runtime};
use cranny_format::{Hash, card::Card, encode, keys::Secret};
use serde::{Deserialize, Serialize};

use super::words::key_of;
use crate::{Device, Event, Result, run::Observer};

/// How often a running device looks for a newly held card.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// The longest time between two looks for a check-in, and how many such looks a period has at least.
const POLL_MAX: Duration = Duration::from_secs(300);
const POLLS_MIN: u32 = 8;
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// Another device's card.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldCard {
    /// The card itself.
    pub card: Card,
    /// Whose it is.
    pub member: String,
    /// For which of their devices.
    pub device: String,
    /// The check-ins that keep it from being used, if any are expected.
    pub vigil: Option<Vigil>,
    /// Whether it is in use, or has been, because one was missed.
    pub is_overdue: bool,
}

/// The wait for a traveller's check-ins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vigil {
    /// How long she may stay silent.
    pub period: Duration,
    key: Secret,
    last: CheckIn,
    /// When this device first saw that: by its wall clock, and by the time since its boot.
    seen_at: (Duration, Option<(Hash, Duration)>),
}

impl Vigil {
    /// How long until the card is used. Only across a boot does this trust the wall clock.
    pub fn time_left(&self, runtime: &dyn Runtime) -> Duration {
        self.period.saturating_sub(match (self.seen_at, runtime.boot()) {
            ((_, Some((boot, then))), Some((same, now))) if boot == same => {
                now.saturating_sub(then)
            }
            ((then, _), _) => runtime.wall().saturating_sub(then),
        })
    }
}

impl Device {
    /// The cards that it holds.
    pub fn held_cards(&self) -> Result<Vec<HeldCard>> {
        self.home().read(|file| file.cards.held.clone())
    }

    /// Keeps a card, in place of the same one. With a `period`, it returns the words to check in with.
    #[boxed]
    pub async fn hold_card(
        &self,
        card: Card,
        (member, device): (String, String),
        period: Option<Duration>,
    ) -> Result<Option<String>> {
        let (words, mut vigil) = (period.map(|_| self.draw_words()), None);
        if let Some((period, words)) = period.zip(words.as_ref()) {
            let (key, runtime) = (key_of(words, &card.keys().identity())?, &self.options().runtime);
            let last = self.check_ins(&card, &key).add(None).await?;
            vigil = Some(Vigil { period, key, last, seen_at: (runtime.wall(), runtime.boot()) });
        }
        self.home().update(|file| {
            file.cards.held.retain(|held| held.card.secret != card.secret);
            file.cards.held.push(HeldCard { card, member, device, vigil, is_overdue: false });
        })?;
        Ok(words)
    }

    /// Lets go of a held card.
    pub fn drop_card(&self, card: &Card) -> Result<()> {
        self.home().update(|file| file.cards.held.retain(|held| held.card != *card))
    }

    /// Whether it waits for anyone's check-ins.
    pub(crate) fn has_vigils(&self) -> bool {
        self.held_cards().is_ok_and(|held| held.iter().any(|it| it.vigil.is_some()))
    }

    /// Keeps each held card's vigil, and looks after its own, for as long as this is awaited.
    pub(crate) async fn keep_vigils(self, observe: Observer) {
        let (mut kept, _own) = (BTreeMap::new(), self.spawn(self.clone().watch_card()));
        loop {
            let mut earlier = std::mem::take(&mut kept);
            for held in self.held_cards().unwrap_or_default() {
                let Some(vigil) = held.vigil.clone() else { continue };
                let id = Hash::of(&encode(&vigil.key));
                let start = || self.spawn(self.clone().keep_vigil(held, vigil, observe.clone()));
                kept.insert(id, earlier.remove(&id).unwrap_or_else(start));
            }
            drop(earlier);
            self.options().runtime.sleep(LOOK_EVERY).await;
        }
    }

    async fn keep_vigil(self, held: HeldCard, mut vigil: Vigil, observe: Observer) {
        let (runtime, key) = (&*self.options().runtime, vigil.key.clone());
        let edit = |edit: &dyn Fn(&mut HeldCard)| {
            let is_this = |it: &&mut HeldCard| it.vigil.as_ref().is_some_and(|it| it.key == key);
            self.home().update(|file| file.cards.held.iter_mut().find(is_this).map(edit))
        };
        let (check_ins, mut is_overdue) = (self.check_ins(&held.card, &key), held.is_overdue);
        while !is_overdue {
            let left = vigil.time_left(runtime);
            // Silence counts only if the stores answer, and were asked after the time was up.
            // An earlier release counts on from whatever a restored store shows.
            let is_new = |it: &CheckIn| {
                it.number > vigil.last.number || it.number > 0 && it.time > vigil.last.time
            };
            match check_ins.latest().await.map(|latest| latest.filter(is_new)) {
                Ok(Some(last)) => {
                    let last = CheckIn { number: last.number.max(vigil.last.number), ..last };
                    vigil = Vigil { last, seen_at: (runtime.wall(), runtime.boot()), ..vigil };
                    // If the disk refuses this, the next start sees the check-in anew.
                    let _ = edit(&|held| held.vigil = Some(vigil.clone()));
                }
                Ok(None) => is_overdue = left.is_zero(),
                Err(_) => runtime.sleep(RETRY_PAUSE).await,
            }
            runtime
                .sleep(vigil.time_left(runtime).min(vigil.period / POLLS_MIN).min(POLL_MAX))
                .await;
        }
        // The hold may have just ended. A full disk must not save the device.
        if matches!(edit(&|held| held.is_overdue = true), Ok(None)) {
            return;
        }
        let since = vigil.last.time.min(vigil.seen_at.0.as_secs());
        let using = CardUse::new(self.options().outside(), held.card.clone(), Some(since));
        let (mut told, mut pause) = (None::<Vec<CardOutcome>>, RETRY_PAUSE);
        loop {
            let (attempt, outcomes) = (using.attempt(&|_| {}).await, using.outcomes());
            if told.replace(outcomes.clone()).as_ref() != Some(&outcomes) {
                observe(Event::CardUsed(&held, &outcomes));
            }
            if attempt.is_ok() {
                let _ = edit(&|held| held.vigil = None);
                return;
            }
            runtime.sleep(pause).await;
            pause = POLL_MAX.min(2 * pause);
        }
    }

    fn check_ins(&self, card: &Card, key: &Secret) -> CheckIns {
        CheckIns::new(&self.options().outside(), &card.stores, &card.tie(), key)
    }
}
