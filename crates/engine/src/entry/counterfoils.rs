//! A trace of each invite that its maker's thief cannot erase.
//!
//! The thief can name all of a device's log, and erase an invite's record unread. So an admin also puts a
//! *counterfoil* for each other admin, under a name from a one-way chain whose used links it forgets. Only
//! that reader keeps the chain's start.

use std::collections::BTreeMap;

use bytes::Bytes;
use cranny_format::{
    DeviceId, Format, Name,
    enrolment::Role,
    envelope::{unwrap, wrap},
    keys::Secret,
    manifest::Fact,
    names::Counterfoil,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use super::sponsor::REMARKS_AT_ONCE;
use crate::{
    Result, Space, Traffic,
    reach::{Cover, Need},
    state::{State, Update, invites::UnusedInvite},
    tables::{self, Key, Table},
    tasks::try_concurrently,
};

/// A chain ends at this many empty names in a row. A command that is killed leaves one.
const GAP_MAX: usize = 4;
/// A thief can begin any number of chains, and a restored disk one more.
const CHAINS_MAX: usize = 8;
/// Nor must it hold `done` up for ever by making its chain longer.
const COUNTERFOILS_MAX: usize = 1 << 14;
const REQUESTS_AT_ONCE: usize = 32;

/// The start of a chain, wrapped to its reader.
#[derive(Serialize, Deserialize)]
struct Begun {
    maker: DeviceId,
    reader: DeviceId,
    /// What the wrapping is bound to.
    name: Name,
    first: Bytes,
}

impl Remark for Begun {
    const KIND: Kind = Kind::new(223, Role::ReadOnly, Keep::Signed);
    type Subject = (DeviceId, DeviceId);

    fn subject(&self) -> Self::Subject {
        (self.maker, self.reader)
    }
}

/// The next link of this device's chain for each reader.
type Chains = BTreeMap<DeviceId, Counterfoil>;

fn key() -> Key {
    Table::Saved.key("counterfoils")
}

fn edit_chains<T>(update: &mut Update, edit: impl FnOnce(&mut Chains) -> T) -> Result<T> {
    let mut chains = update.tx.get(&key())?.unwrap_or_default();
    let result = edit(&mut chains);
    update.tx.put(key(), &chains);
    Ok(result)
}

impl Space {
    /// Has an admin begin a chain for each other admin that has none. It helps only if that one has read
    /// its start before the theft, so this does not wait for an invite.
    #[boxed]
    pub(crate) async fn begin_counterfoils(&self) -> Result<()> {
        let readers = self.with(|state| {
            let may_begin = state.is_acting_admin()
                && state.format() >= Format::Three
                && state.check_writable().is_ok()
                && !state.local.cloned;
            Vec::from_iter(state.acting_admins().filter(|id| may_begin && *id != self.me))
        });
        if readers.is_empty() || !self.is_caught_up() {
            return Ok(());
        }
        let _alone = self.sponsor.beginning_counterfoils.lock().await;
        let known: Chains = tables::get(&*self.db, &key())?.unwrap_or_default();
        let (mut new, mut facts) = (Chains::new(), Vec::new());
        for reader in readers.into_iter().filter(|it| !known.contains_key(it)) {
            let Some(wrap_key) = self.wrap_key_of(reader)? else { continue };
            let mut rng = self.rng();
            let (link, name) = (Counterfoil(Secret::random(&mut rng)), Name::random(&mut rng));
            let Ok(first) = wrap(&wrap_key, name, &link, &mut rng) else { continue };
            facts.push(Fact::remark(&Begun { maker: self.me, reader, name, first }));
            new.insert(reader, link);
        }
        if facts.is_empty() {
            return Ok(());
        }
        let keep = |_: &mut State, update: &mut Update| edit_chains(update, |all| all.extend(new));
        self.publish_with(|_| Ok(facts.into()), keep).await
    }

    /// Puts an invite's counterfoils, and forgets where.
    #[boxed]
    pub(super) async fn put_counterfoils(&self, invite: &UnusedInvite) -> Result<()> {
        self.begin_counterfoils().await?;
        let links = self.update(|state, update| {
            edit_chains(update, |chains| {
                let take = |reader| {
                    let link = chains.get_mut(&reader)?;
                    Some((reader, std::mem::replace(link, link.next())))
                };
                Vec::from_iter(state.acting_admins().filter_map(take))
            })
        })?;
        let homes = &self.top().stratum.homes;
        let puts = links.iter().map(async |(_, link)| {
            let place = link.place();
            let sealed = place.seal(invite, &mut self.rng());
            self.reach.put_quorum(&Cover::READ_LEASE, homes, place.name, sealed).await
        });
        let Err(error) = try_concurrently(REQUESTS_AT_ONCE, puts).await else { return Ok(()) };
        // Or a few tries would leave a gap that ends the chain.
        self.update(|_, update| {
            edit_chains(update, |chains| {
                for (reader, link) in links {
                    if chains.get(&reader) == Some(&link.next()) {
                        chains.insert(reader, link);
                    }
                }
            })
        })?;
        Err(error)
    }

    /// Tells every device of the unexpired invites of a lost one that only its counterfoils show.
    #[boxed]
    pub(crate) async fn tell_of_hidden_invites(&self, lost: DeviceId) -> Result<()> {
        let mut begun = self.remarks_about::<Begun>(&(lost, self.me));
        begun.retain(|it| it.author == lost);
        begun.sort_by_key(|it| it.sequence);
        let mut hidden = Vec::new();
        for Begun { name, first, .. } in begun.into_iter().take(CHAINS_MAX).map(|it| it.value) {
            if let Ok(first) = unwrap(&self.keys, name, &first) {
                hidden.extend(self.read_counterfoils(first).await?);
            }
        }
        let told = self.with(|state| Vec::from_iter(state.invites_of(lost)));
        hidden.retain(|it| it.by == lost && self.wall() <= it.expires && !told.contains(it));
        for hidden in hidden.chunks(REMARKS_AT_ONCE) {
            self.publish(Vec::from_iter(hidden.iter().map(Fact::remark))).await?;
        }
        Ok(())
    }

    async fn read_counterfoils(&self, mut link: Counterfoil) -> Result<Vec<UnusedInvite>> {
        let (homes, mut found) = (&self.top().stratum.homes, Vec::new());
        while found.len() < COUNTERFOILS_MAX {
            let places = (0..found.len().clamp(GAP_MAX, REQUESTS_AT_ONCE)).map(|_| {
                let place = link.place();
                link = link.next();
                place
            });
            let looks = Vec::from_iter(places).into_iter().map(async |place| {
                let open = |bytes| place.open::<UnusedInvite>(bytes).ok();
                let look = self.reach.find(homes, place.name, Need::Quorum, Traffic::Control, open);
                Ok(look.await?.values)
            });
            let more = try_concurrently(REQUESTS_AT_ONCE, looks).await?.concat();
            if more.is_empty() {
                break;
            }
            found.extend(more);
            found.dedup();
        }
        Ok(found)
    }
}
