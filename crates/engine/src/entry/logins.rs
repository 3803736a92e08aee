//! A joiner's own logins, which its sponsor notes in the log before it answers.
//!
//! The joiner has no log yet, and may be stolen before it writes one. Its request has no room for more,
//! since earlier releases could not parse it. So the logins lie beside the request.

use std::time::Duration;

use cranny_format::{
    DeviceId, StoreId,
    code::Invite,
    enrolment::OwnLogin,
    epoch::{StoreSpec, StoreState},
    keys::DeviceKeys,
};
use futures::future::join_all;

use crate::{
    Env, Power, Result, Space, Traffic,
    own_logins::tag_of,
    reach::{Cover, Need, Reach},
    state::store_notes::{Note, Word},
};

/// A login whose store has given no answer by then is told of as not tried.
const TRIAL_PATIENCE: Duration = Duration::from_secs(10);
/// The time that a sponsor is given between its look at the logins and the put of its answer.
pub(super) const ANSWER_SLACK: Duration = Duration::from_secs(2);

/// Tells the sponsor of this device's own logins, unless it has. It returns once the sponsor must read
/// that, or else its answer must show.
#[boxed]
pub(super) async fn tell(
    reach: &Reach,
    keys: &DeviceKeys,
    invite: &Invite,
    has_asked: bool,
) -> Result<()> {
    let mut logins = held(&reach.env, invite);
    if logins.is_empty() {
        return Ok(());
    }
    let told = read(reach, invite).await?;
    logins.retain(|(login, _)| told.iter().all(|it| it.id != tag_of(keys, login)));
    if logins.is_empty() {
        return Ok(());
    }
    let trials = logins.iter().map(async |(login, is_used)| {
        let client = reach.env.connector.connect_afresh(login);
        let has = async |power| {
            let trial = client.grants(power, Traffic::Control);
            let answer = reach.runtime().timeout(TRIAL_PATIENCE, trial).await?.ok();
            // Only a member can tell whether a spare login has its powers in the space's place.
            answer.filter(|has_it| *is_used || !has_it)
        };
        let (lists, undeletes) = tokio::join!(biased; has(Power::List), has(Power::Undelete));
        let entry = |store, answer| OwnLogin {
            id: tag_of(keys, login),
            store,
            can_list: lists == answer,
            can_undelete: undeletes == answer,
        };
        let found = is_used.then(|| entry(invite.hint_of(&login.url), Some(true)));
        found.into_iter().chain([entry(invite.hint_of_untried(&login.url), None)])
    });
    let news = Vec::from_iter(join_all(trials).await.into_iter().flatten());
    let (place, all) = (invite.logins(), [told.clone(), news].concat());
    let sealed = place.seal(&all, &mut reach.runtime().rng());
    reach.put_quorum(&Cover::READ_LEASE, &homes(invite), place.name, sealed).await?;
    let staleness = invite.homes.iter().map(|home| home.staleness).max().unwrap_or_default();
    reach.runtime().sleep(if has_asked { 2 * staleness + ANSWER_SLACK } else { staleness }).await;
    Ok(())
}

/// This device's logins that may open a store of the invite's space, and whether it would use each there.
pub(super) fn held(env: &Env, invite: &Invite) -> Vec<(StoreSpec, bool)> {
    let own = env
        .accepted_logins()
        .map(|(url, credential)| (StoreSpec { url, credential, ..invite.homes[0].clone() }, true));
    let spare = env.spare_logins(&invite.homes).into_iter().map(|it| (it.there, false));
    let is_shared =
        |login: &StoreSpec| invite.homes.iter().any(|it| it.credential == login.credential);
    own.chain(spare).filter(|(login, _)| !is_shared(login)).collect()
}

async fn read(reach: &Reach, invite: &Invite) -> Result<Vec<OwnLogin>> {
    let place = invite.logins();
    let open = |bytes| place.open::<Vec<OwnLogin>>(bytes).ok();
    let found =
        reach.find(&homes(invite), place.name, Need::Quorum, Traffic::Control, open).await?;
    Ok(found.values.concat())
}

fn homes(invite: &Invite) -> Vec<StoreId> {
    invite.homes.iter().map(|home| home.id).collect()
}

impl Space {
    /// Has this device's next manifest say what a joiner has told of its logins to this space's stores.
    #[boxed]
    pub(super) async fn note_joiners_logins(
        &self,
        invite: &Invite,
        joiner: DeviceId,
    ) -> Result<()> {
        let logins = read(&self.reach, invite).await?;
        for store in self.stores().into_iter().filter(|it| it.state != StoreState::Destroyed) {
            for login in &logins {
                let powers = [(login.can_list, Power::List), (login.can_undelete, Power::Undelete)];
                let powers = powers.into_iter().filter_map(|(has, power)| has.then_some(power));
                let words: Vec<_> = if login.store == invite.hint_of(&store.url) {
                    powers
                        .map(Some)
                        .chain([None])
                        .map(|it| Word::JoinersLogin(joiner, it))
                        .collect()
                } else if login.store == invite.hint_of_untried(&store.url) {
                    powers.map(|power| Word::Untried(joiner, login.id, power)).collect()
                } else {
                    continue;
                };
                for word in words {
                    self.note_of_store(Note(store.id, word))?;
                }
            }
        }
        Ok(())
    }
}
