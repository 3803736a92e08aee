//! A joiner's own logins, which its sponsor notes in the log before it answers.
//!
//! The joiner has no log yet, and may be stolen before it writes one. Its request has no room for more,
//! since earlier releases could not parse it. So the logins lie beside the request.

use std::time::Duration;

use cranny_format::{
    DeviceId, Hash, StoreId,
    code::Invite,
    encode,
    enrolment::OwnLogin,
    epoch::{StoreSpec, StoreState},
    keys::DeviceKeys,
};
use futures::future::join_all;

use crate::{
    Power, Result, Space, Traffic,
    reach::{Cover, Need, Reach},
    state::store_notes::{Note, Word},
};

/// A login whose store has not refused a power by then counts as having it.
const TRIAL_PATIENCE: Duration = Duration::from_secs(10);
/// The time that a sponsor is given between its look at the logins and the put of its answer.
const ANSWER_SLACK: Duration = Duration::from_secs(2);

/// Tells the sponsor of this device's own logins, unless it has. It returns once the sponsor must read
/// that, or else its answer must show.
pub(super) async fn tell(
    reach: &Reach,
    keys: &DeviceKeys,
    invite: &Invite,
    has_asked: bool,
) -> Result<()> {
    let mut logins = Vec::from_iter(&reach.env.own_credentials);
    logins.retain(|(_, own)| invite.homes.iter().all(|home| home.credential != **own));
    if logins.is_empty() {
        return Ok(());
    }
    let id = |login: &(&String, &String)| Hash::of(&encode(&(keys.root(), login)));
    let told = read(reach, invite).await?;
    logins.retain(|login| told.iter().all(|it| it.id != id(login)));
    if logins.is_empty() {
        return Ok(());
    }
    let trials = logins.iter().map(async |login @ (url, credential)| {
        let client = reach.env.connector.connect_afresh(&StoreSpec {
            url: url.to_string(),
            credential: credential.to_string(),
            ..invite.homes[0].clone()
        });
        let has = async |power| {
            let trial = client.grants(power, Traffic::Control);
            reach.runtime().timeout(TRIAL_PATIENCE, trial).await != Some(Ok(false))
        };
        let (can_list, can_undelete) = tokio::join!(biased; has(Power::List), has(Power::Undelete));
        OwnLogin { id: id(login), store: invite.hint_of(url), can_list, can_undelete }
    });
    let (place, all) = (invite.logins(), [told.clone(), join_all(trials).await].concat());
    let sealed = place.seal(&all, &mut reach.runtime().rng());
    reach.put_quorum(&Cover::READ_LEASE, &homes(invite), place.name, sealed).await?;
    let staleness = invite.homes.iter().map(|home| home.staleness).max().unwrap_or_default();
    reach.runtime().sleep(if has_asked { 2 * staleness + ANSWER_SLACK } else { staleness }).await;
    Ok(())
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
    pub(super) async fn note_joiners_logins(
        &self,
        invite: &Invite,
        joiner: DeviceId,
    ) -> Result<()> {
        let logins = read(&self.reach, invite).await?;
        for store in self.stores().into_iter().filter(|it| it.state != StoreState::Destroyed) {
            for login in logins.iter().filter(|it| it.store == invite.hint_of(&store.url)) {
                let powers = [(login.can_list, Power::List), (login.can_undelete, Power::Undelete)];
                let powers = powers.into_iter().filter_map(|(has, power)| has.then_some(power));
                for power in powers.map(Some).chain([None]) {
                    self.note_of_store(Note(store.id, Word::JoinersLogin(joiner, power)))?;
                }
            }
        }
        Ok(())
    }
}
