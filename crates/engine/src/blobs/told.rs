//! Telling other devices of a loss, so that one which holds the file puts it back, and none builds on it.
//!
//! That word may be mistaken, out of date or a thief's. So it is only a reason to [ask](super::vouching).

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    document::{BlobId, UploadId},
    encode,
    enrolment::Role,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, Said, Space,
    state::{State, Update, uploads::UploadRow},
    tables::{self, Key, Table},
};

/// The most blobs that one manifest tells of.
const BLOBS_MAX: usize = 4096;

/// A device's word that it has found these blobs of an upload in no store.
#[derive(Serialize, Deserialize)]
struct Lost {
    upload: UploadId,
    blobs: Vec<u32>,
}

impl Remark for Lost {
    const KIND: Kind = Kind::new(200, Role::ReadOnly, Keep::Latest);
    type Subject = UploadId;

    fn subject(&self) -> UploadId {
        self.upload
    }
}

fn heard_key(word: &Said<Lost>) -> Key {
    Table::HeardLoss.key((word.value.upload, word.author, word.sequence))
}

impl State {
    /// Whether any device has told of a loss in an upload.
    pub(super) fn is_told_lost(&self, upload: UploadId) -> bool {
        self.remarks.about::<Lost>(&upload).next().is_some()
    }

    /// The kept blobs of an upload that they have named.
    pub(super) fn blobs_told_lost(&self, row: &UploadRow) -> BTreeSet<BlobId> {
        let told = self.remarks.about::<Lost>(&row.id).flat_map(|word| word.value.blobs);
        let kept = told.filter(|index| row.hash(*index).is_some() && row.is_kept(*index));
        kept.map(|index| row.id.blob(index)).collect()
    }

    /// What a manifest that is being composed is to say of the losses that this device has found.
    pub fn tell_of_losses(&self, update: &mut Update) -> Result<Vec<Fact>> {
        let mut uploads = BTreeMap::<_, Vec<_>>::new();
        let untold = tables::values::<BlobId>(&update.tx.db, Table::UntoldLoss.key(()));
        for blob in untold.take(if self.may_tell_of_losses() { BLOBS_MAX } else { 0 }) {
            let blob = blob?;
            uploads.entry(blob.upload).or_default().push(blob.index);
            update.tx.remove(Table::UntoldLoss.key(blob));
        }
        Ok(uploads
            .into_iter()
            .map(|(upload, blobs)| Fact::remark(&Lost { upload, blobs }))
            .collect())
    }

    fn may_tell_of_losses(&self) -> bool {
        self.takes_remarks() && !self.local.cloned && self.check_writable().is_ok()
    }
}

impl Space {
    /// Whether [`Self::share_losses`] has anything to do.
    pub(crate) fn has_losses_to_share(&self) -> Result<bool> {
        Ok(tables::any(&*self.db, &Table::Unvouched.key(()))?
            || self.has_losses_to_tell()?
            || !self.unheard_losses()?.is_empty())
    }

    /// Asks for whatever is in question, and tells of what this device has found lost and not put back.
    #[boxed]
    pub(crate) async fn share_losses(&self) -> Result<()> {
        self.hear_of_losses().await?;
        self.vouch(&|_| true).await.or_else(Error::unless_transient)?;
        while self.has_losses_to_tell()? {
            if let Err(error) = self.publish(Vec::new()).await {
                return Error::unless_transient(error);
            }
        }
        Ok(())
    }

    /// Puts in question each upload that was told lost, if this is an admin or has a file that needs it.
    async fn hear_of_losses(&self) -> Result<()> {
        let words = self.unheard_losses()?;
        let told = BTreeSet::from_iter(words.iter().map(|word| word.value.upload));
        let mut due =
            if self.with(State::is_acting_admin) { told.clone() } else { BTreeSet::new() };
        let count = if due == told { 0 } else { usize::MAX };
        for row in self.version_rows(Table::Version.key(())).take(count) {
            let (_, row) = row?;
            let Some((path, content)) = row.path().zip(row.content()) else { continue };
            let mut needed = BTreeSet::from_iter(self.blobs_of(&row)?.iter().map(|it| it.upload));
            needed.retain(|upload| told.contains(upload));
            if !needed.is_empty() && self.local_file(path.clone(), content.size()).await.is_some() {
                due.append(&mut needed);
            }
        }
        self.question(due, words.iter().map(|it| (heard_key(it).0, Some(encode(&())))).collect())
    }

    fn has_losses_to_tell(&self) -> Result<bool> {
        let is_any = tables::any(&*self.db, &Table::UntoldLoss.key(()))?;
        Ok(is_any && self.with(State::may_tell_of_losses))
    }

    fn unheard_losses(&self) -> Result<Vec<Said<Lost>>> {
        let mut unheard = Vec::new();
        for word in self.with(|state| Vec::from_iter(state.remarks.all::<Lost>())) {
            if word.author != self.me && self.db.get(&heard_key(&word).0)?.is_none() {
                unheard.push(word);
            }
        }
        Ok(unheard)
    }
}
