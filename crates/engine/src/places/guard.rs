//! The check that every put and deletion passes, on a store for content only or under a login of its own.
//!
//! Some servers give each login a folder of its own, and a drive's remote can be signed in to any account,
//! also later. A wrong home shows at once. A store for content only holds no log or pickup, and may hold
//! the only copies, so it has to show the space again and again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{Name, StoreId, content_only::Size};
use cranny_revocation::verdict::Fault;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::{Error, Result, Space, StoreError, StoreErrorKind, Traffic, state::uploads};

/// How long the outcome of a check stands.
pub(crate) const RECHECK_PAUSE: Duration = Duration::from_secs(4);

/// The time between looks for a marker that may be slow to show.
const MARKER_PAUSE: Duration = Duration::from_secs(1);

/// How many uploads a drive with no sign is asked for.
const UPLOADS_MAX: usize = 16;

pub(crate) const ELSEWHERE: &str = "this device's own login shows nothing of the space, as if the server gave it \
    another folder; run `cranny store login URL` with one for the same folder, or with `--forget`. If \
    the store was wiped, sync another device first. With none left, run `cranny store login URL` in a \
    terminal, and say so when it asks";

const OTHER_DRIVE: &str = "it shows this device nothing of the space, as if that were signed in to another \
    account, or its disk were not mounted; mend that, and start Cranny again. If the store was wiped, run \
    `cranny store restored FOLDER URL` on an admin's device";

/// What this run has found of its stores' places.
#[derive(Default)]
pub(crate) struct PlaceChecks {
    /// For each store, the turn at checking it, and the latest outcome.
    outcomes: Mutex<BTreeMap<StoreId, Arc<tokio::sync::Mutex<Outcome>>>>,
    pub(super) unproven: Mutex<BTreeSet<StoreId>>,
    /// The shares by which removed stores have been known.
    pub(super) shares_seen: Mutex<BTreeSet<Name>>,
    /// The signs that are being put.
    pub(super) signs_under_way: Mutex<Vec<(StoreId, Name)>>,
    /// When the signs must show that a new or wiped store was given.
    pub(super) first_signs_show_at: Mutex<BTreeMap<StoreId, Duration>>,
    /// The stores whose lack of a sign this run can explain.
    pub(super) unmarked: Mutex<BTreeSet<StoreId>>,
    /// The removed stores that have taken a keepsake.
    pub(super) keepsakes: Mutex<BTreeSet<StoreId>>,
}

#[derive(Default)]
struct Outcome {
    is_right: bool,
    until: Duration,
    /// It speaks for the puts that had ended before this.
    covers: Duration,
}

impl PlaceChecks {
    fn of(&self, store: StoreId) -> Arc<tokio::sync::Mutex<Outcome>> {
        self.outcomes.lock().entry(store).or_default().clone()
    }
}

impl Space {
    /// Has every put and delete wait for [`Self::require_right_place`].
    pub(crate) fn guard_logins(&self) {
        let space = self.downgrade();
        self.reach.guard_writes(Box::new(move |store, since| {
            let space = space().ok_or(Error::Closed);
            Box::pin(async move { space?.require_place_since(store, since).await })
        }));
    }

    #[boxed]
    pub(crate) async fn require_right_place(&self, store: StoreId) -> Result<()> {
        self.require_place_since(store, None).await
    }

    /// A look from before `since` does not count.
    async fn require_place_since(&self, store: StoreId, since: Option<Duration>) -> Result<()> {
        if self.reach.env.own_credentials.is_empty() && !self.reach.is_content_only(store) {
            return Ok(());
        }
        // A store that is emptied has no sign of the space left, and nothing of worth either.
        let is_drive = self.reach.is_content_only(store);
        if !self.with(|it| it.is_live_store(store) || is_drive && it.lends_from(store))
            || self.with(|it| it.is_written_off(&*self.db, store))
        {
            return Ok(());
        }
        let login = match self.own_login(store) {
            Some(own) if !self.is_known_place(&own)? => Some(own),
            _ if self.reach.is_content_only(store) && !self.is_trusted(store) => None,
            _ => return Ok(()),
        };
        let turn = self.place_checks.of(store);
        let mut outcome = turn.lock().await;
        let began = self.now();
        if began >= outcome.until || since.is_some_and(|it| it > outcome.covers) {
            let is_right = match &login {
                Some(own) => self.is_same_place(own).await?,
                None => {
                    self.takes_saves(store, outcome.is_right || outcome.until.is_zero()).await?
                }
            };
            *outcome = Outcome { is_right, until: self.now() + RECHECK_PAUSE, covers: began };
        }
        if outcome.is_right {
            return Ok(());
        }
        let message = if login.is_some() { ELSEWHERE } else { OTHER_DRIVE }.into();
        let cause = StoreError { kind: StoreErrorKind::Refused, message };
        Err(Error::Unavailable { url: self.reach.url(store), cause })
    }

    pub(super) fn is_own_drive(&self, store: StoreId) -> bool {
        self.reach.spec(store).is_some_and(|it| {
            it.content_only && (it.credential.is_empty() || self.own_login(store).is_some())
        })
    }

    /// A drive that has just been given its first marker need not serve it yet.
    pub(super) async fn trust_until_marker_shows(&self, store: StoreId) {
        if let Some(spec) = self.reach.spec(store).filter(|it| it.content_only) {
            let until = self.now() + spec.staleness + RECHECK_PAUSE;
            *self.place_checks.of(store).lock().await =
                Outcome { is_right: true, until, covers: until };
        }
    }

    /// A thief can erase the markers, and must not hold up the move of an admin that has no count yet.
    pub(super) async fn is_right_drive(&self, store: StoreId) -> Result<bool> {
        let is_new_admin = self.with(|it| it.is_acting_admin() && !it.restores.has_count_on(store));
        Ok(self.serves_a_sign(store).await? || is_new_admin && self.shows_a_blob(store).await?)
    }

    /// A new marker may take the store's whole bound to show. A put that is `patient` waits for that.
    async fn takes_saves(&self, store: StoreId, is_patient: bool) -> Result<bool> {
        let bound = self.reach.spec(store).filter(|_| is_patient && !self.is_own_drive(store));
        let shows_at = self.now() + bound.map(|it| it.staleness).unwrap_or_default();
        loop {
            let is_last = self.now() >= shows_at;
            let takes = self.is_right_drive(store).await? || self.is_backed_up(store).await;
            if takes || is_last {
                return Ok(takes);
            }
            self.clock().sleep(MARKER_PAUSE).await;
        }
    }

    /// Whether whatever is saved on a blank store also gets a copy in a right place, so that it may be refilled.
    async fn is_backed_up(&self, store: StoreId) -> bool {
        let mut others = self.reach.existing(&self.top().stratum.stores_for(Size::Large));
        others.retain(|it| *it != store);
        if self.is_own_drive(store) || others.is_empty() {
            return false;
        }
        others.retain(|it| self.reach.is_content_only(*it));
        let is_blank = |&other: &StoreId| async move {
            let look = self.clock().timeout(self.reach.lease_length(), self.is_right_drive(other));
            !self.with(|state| state.suspicions_of(other, Fault::Blank).is_empty())
                || look.await == Some(Ok(false))
        };
        !join_all(Vec::from_iter(others.iter().map(is_blank))).await.contains(&true)
    }

    async fn shows_a_blob(&self, store: StoreId) -> Result<bool> {
        let mut names = Vec::new();
        for row in uploads::stored(&self.db) {
            let row = row?;
            let Some(blob) = row.blobs().find(|blob| row.is_kept(blob.index)) else { continue };
            let layouts =
                self.with(|state| state.refuges(&row, blob, &BTreeSet::new())).into_iter();
            names.extend(layouts.filter(|it| it.stores.contains(&store)).map(|it| it.name()));
            if names.len() >= UPLOADS_MAX {
                break;
            }
        }
        for name in names {
            if self.reach.holds(store, name, Traffic::Control).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
