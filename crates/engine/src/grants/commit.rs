//! Reading the commit that a grant leads to.

use cranny_format::{chain::Commit, envelope::Place, epoch::Offer};
use cranny_protocol::{proven::Proven, roster::Refusal};
use parking_lot::Mutex;

use super::Grants;
use crate::{
    Result, Traffic,
    reach::{Found, Need, Stakes},
    state::authority::Branch,
};

impl Grants {
    /// The longest sound chain that the commit of an offered epoch holds.
    ///
    /// The full copy of an abridged commit is read only by a device that lacks the records which were
    /// left out. It is put first, so it is sure to show by the time that the commit is.
    #[boxed]
    pub async fn read_commit(
        &self,
        known: Option<&Proven>,
        offer: &Offer,
        need: Need,
    ) -> Result<Option<(Branch, Found<Commit>)>> {
        self.reach.introduce(&offer.homes);
        let (mut longest, found) = self.read_at(known, offer, offer.key.commit(), need).await?;
        if longest.is_none() && !found.values.is_empty() {
            self.reach.rare("a commit had to be read in full");
            longest = Box::pin(self.read_at(known, offer, offer.key.full_commit(), need)).await?.0;
        }
        Ok(longest.map(|branch| (branch, found)))
    }

    /// Reads the sound commits at a place, and those that go on from records which are not known.
    async fn read_at(
        &self,
        known: Option<&Proven>,
        offer: &Offer,
        place: Place,
        need: Need,
    ) -> Result<(Option<Branch>, Found<Commit>)> {
        let homes = Vec::from_iter(offer.homes.iter().map(|home| home.id));
        let longest = Mutex::new(None::<Branch>);
        let open = |bytes| {
            let commit =
                place.open::<Commit>(bytes).ok().filter(|it| it.epoch.stratum.key == offer.key)?;
            let history = known.iter().fold(commit.history.clone(), |it, known| known.complete(it));
            let chain = match Proven::new(self.space, history, known) {
                Err(Refusal::OutOfPlace) => return Some(commit),
                chain => chain.ok().filter(|chain| chain.vouches_for(&commit.epoch))?,
            };
            let mut longest = longest.lock();
            if longest.as_ref().is_none_or(|it| it.chain.len() < chain.len()) {
                *longest =
                    Some(Branch { chain: chain.into(), epoch: Some(commit.epoch.clone().into()) });
            }
            Some(commit)
        };
        let need = self.reach.for_absence(need);
        let found = self
            .reach
            .find_for(Stakes::Final, &homes, place.name, need, Traffic::Control, open)
            .await?;
        Ok((longest.into_inner(), found))
    }
}
