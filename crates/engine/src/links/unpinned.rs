//! Links that have no pin, since they were made before their space had format 3.
//!
//! Such a link's head is the only record of what it shows. Keepers leave that as it is, and pin it
//! after the upgrade. Until then an earlier release may keep the link too, and would follow edits.

use cranny_format::{
    Format,
    document::Attributes,
    link::Shared,
    manifest::Fact,
    pickup::Ticket,
    pin::{Pin, Rank},
};

use super::Kept;
use crate::{Result, Space, VersionRef};

/// The bit of a version's mode that keeps release 0.2.0 from showing it through any link.
const NOT_TO_BE_FOLLOWED: u16 = 0x8000;

impl Space {
    /// The attributes with which to save a change of a file.
    pub(crate) fn unfollowed(&self, attributes: Attributes) -> Attributes {
        match self.format() < Format::Three {
            true => Attributes { mode: attributes.mode | NOT_TO_BE_FOLLOWED, ..attributes },
            false => attributes,
        }
    }

    /// Whether this device should pin a link, now that no earlier release can renew it.
    pub(super) fn owes_pin(&self, kept: &Kept) -> bool {
        kept.pin.is_none()
            && self.with(|state| {
                state.format() >= Format::Three
                    && state.is_upgrade_closed()
                    && state.require_writer().is_ok()
                    && state.is_confidant(self.me, kept.sharer)
            })
    }

    /// Pins a link to what it last showed, or to nothing if there is no trace of that.
    #[boxed]
    pub(super) async fn inherit_pin(&self, kept: &Kept, ticket: &Ticket) -> Result<()> {
        let head = self.read_head(ticket).await?.map(|head| (head.version, head.number));
        let mut editions = Vec::new();
        for (id, number) in head.into_iter().chain(kept.row.shown) {
            editions.push((number, self.generation(VersionRef { doc: kept.doc, id })?, id));
        }
        let (number, _, version) = editions.into_iter().max().unwrap_or_default();
        let path = self.version_row(VersionRef { doc: kept.doc, id: version })?.path().cloned();
        let rank = Rank::Inherited(number);
        let pin = Pin { link: kept.id, rank, version, path, follows: false };
        self.publish(vec![Fact::remark(&pin)]).await
    }
}

/// Has earlier releases show no version through a new link. They take its own id in this list to
/// confine it to a folder, and find none named. They still end it, and stop it if its file is deleted.
pub(super) fn hold_still(shared: &mut Shared) {
    shared.postdates.insert(shared.id);
}
