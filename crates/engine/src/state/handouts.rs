//! Which shared credentials a link or an invite rests on. It stops working when those are cancelled.

use cranny_format::{
    DeviceId, Hash, StoreId, encode,
    enrolment::Role,
    link::LinkId,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use cranny_protocol::witness::InviteId;
use serde::{Deserialize, Serialize};

use super::State;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Handout {
    Link(LinkId),
    Invite(InviteId),
}

/// Its maker's word on the credentials of that time, or else that of an admin about to replace one.
/// Two bytes of each are too few to test a guess by.
#[derive(Serialize, Deserialize)]
struct MadeWith(Handout, Vec<(StoreId, [u8; 2])>);

impl Remark for MadeWith {
    const KIND: Kind = Kind::new(260, Role::ReadOnly, Keep::Latest);
    type Subject = Handout;

    fn subject(&self) -> Handout {
        self.0
    }
}

impl State {
    /// Says that something rests on the present credentials of these stores.
    pub(crate) fn made_with(&self, what: Handout, stores: &[StoreId]) -> Fact {
        let hints = stores.iter().filter_map(|id| Some((*id, self.credential_hint(what, *id)?)));
        Fact::remark(&MadeWith(what, hints.collect()))
    }

    /// Whether the space has replaced a credential that something rests on.
    pub(crate) fn has_old_credential(&self, maker: DeviceId, what: Handout) -> bool {
        let said = || self.remarks.about::<MadeWith>(&what);
        let by_maker = said().any(|it| it.author == maker);
        said()
            .filter(|it| it.author == maker || !by_maker)
            .flat_map(|it| it.value.1)
            .any(|(id, hint)| self.credential_hint(what, id) != Some(hint))
    }

    /// [`Self::made_with`], unless somebody has said that.
    pub(crate) fn made_with_if_unsaid(&self, what: Handout, stores: &[StoreId]) -> Option<Fact> {
        self.remarks.about::<MadeWith>(&what).next().is_none().then(|| self.made_with(what, stores))
    }

    fn credential_hint(&self, what: Handout, store: StoreId) -> Option<[u8; 2]> {
        let credential = &self.standing.stores.get(&store)?.credential;
        let hash = Hash::of(&encode(&(what, credential)));
        (!credential.is_empty()).then_some([hash.0[0], hash.0[1]])
    }
}
