//! Publishing again what only a lost closing held.
//!
//! Stores that go back to a backup can lose a closing's pages before any admin that is left has read
//! them. The next closing then does not continue it. An admin that has read both writes the archive anew.
//! Any other device says again what it wrote itself, and gives each *orphan* a successor: a live version
//! of someone else's that is in no page and no log. Until then that file counts as lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DocPath, Hash, VersionId,
    checkpoint::{Closing, Head, Record},
    document::{Chunk, Version},
    enrolment::Role,
    manifest::Fact,
};
use serde::{Deserialize, Serialize};

use super::resave::chunks_of;
use crate::{
    Result, Space, VersionRef,
    leased::shortfalls::Shortfall,
    state::State,
    tables::{self, Key, Table},
    tasks::Next,
};

/// The most successors that one manifest holds.
const VERSIONS_AT_ONCE: usize = 256;

/// A row of [`Table::Orphan`].
#[derive(Serialize, Deserialize)]
struct Orphan {
    version: Version,
    /// What it supersedes, directly or through other lost versions. To a reader of the archive, those are live.
    forebears: Vec<VersionId>,
    /// Whether the archive lacks an upload that it needs.
    lacks_content: bool,
}

impl Orphan {
    fn id(&self) -> VersionRef {
        VersionRef { doc: self.version.doc, id: self.version.id }
    }

    /// The versions among the records that the archive lacks, less those that another of them supersedes.
    fn all_in(omitted: &[Record]) -> impl Iterator<Item = Self> {
        let (mut versions, mut uploads) = (BTreeMap::new(), BTreeSet::new());
        for fact in omitted.iter().flat_map(|record| &record.facts) {
            match fact {
                Fact::Version(it) => drop(versions.insert((it.doc, it.id), it)),
                Fact::Upload(it) => drop(uploads.insert(it.id)),
                _ => {}
            }
        }
        let named = versions.values().flat_map(|it| it.parents.iter().map(|id| (it.doc, *id)));
        let named = BTreeSet::from_iter(named);
        let tips = versions.clone().into_iter().filter(move |(id, _)| !named.contains(id));
        tips.map(move |((doc, _), version)| {
            let (mut forebears, mut next) = (BTreeSet::new(), version.parents.clone());
            while let Some(id) = next.pop() {
                if forebears.insert(id) {
                    next.extend(versions.get(&(doc, id)).into_iter().flat_map(|it| &it.parents));
                }
            }
            let lacks_content = chunks_of(version).any(|chunk| uploads.contains(&chunk.upload));
            Self { version: version.clone(), forebears: Vec::from_iter(forebears), lacks_content }
        })
    }
}

impl State {
    /// The closing that a new reader would go by.
    fn standing_closing(&self) -> Option<(Hash, Arc<Closing>)> {
        let closings = self.archive.current.iter().filter(|(_, it)| !self.is_astray(it.below));
        closings.max_by_key(|(_, it)| it.below).map(|(hash, it)| (*hash, it.clone()))
    }

    /// The closings of other epochs that the standing one has not replaced.
    fn passed_closings(&self) -> Vec<(Hash, Arc<Closing>)> {
        let below = self.standing_closing().map(|(_, it)| it.below);
        let all = self.archive.current.clone().into_iter();
        all.filter(|(_, it)| below.is_some_and(|below| it.below != below)).collect()
    }

    /// The closing that holds most of this device's chain, if the standing one holds less, and where
    /// that one ends.
    fn cut_short(&self) -> Option<(Hash, Arc<Closing>, Head)> {
        let head = |closing: &Closing| closing.heads.get(&self.me).copied().unwrap_or_default();
        let end = head(&self.standing_closing()?.1);
        let (hash, longest) =
            self.passed_closings().into_iter().max_by_key(|(_, it)| head(it).sequence)?;
        (head(&longest).sequence > end.sequence).then_some((hash, longest, end))
    }

    /// A demoted writer could not say again what it once wrote, and the gap is what makes others ask for that.
    fn may_restate(&self) -> bool {
        self.role(self.me) >= Role::Writer || !self.ever_was(self.me, Role::Writer)
    }
}

impl Space {
    pub(super) fn owes_lost_closings(&self) -> bool {
        let has = |key| tables::any(&*self.db, &key) == Ok(true);
        self.with(|state| {
            state.is_at_rest()
                && match state.is_acting_admin() {
                    true => has(Table::Orphan.key(())),
                    false if !state.archive.unchecked.is_empty() => true,
                    false => state.role(self.me) >= Role::Writer && has(Table::Orphan.key(false)),
                }
        })
    }

    /// Takes the next step that is [owed](Self::owes_lost_closings).
    #[boxed]
    pub(super) async fn replace_lost_closings(&self) -> Result<Next> {
        let (is_admin, is_compared) =
            self.with(|state| (state.is_acting_admin(), state.archive.unchecked.is_empty()));
        if is_admin {
            self.release_orphans()?;
        } else if is_compared {
            self.adopt_orphans().await?;
        } else {
            // A gap holds up all that this device saves, and nobody else can fill it.
            let wait = self.with(State::cut_short).map_or_else(|| self.turn_to_compare(), |_| None);
            if let Some(wait) = wait {
                return Ok(Next::After(wait));
            }
            self.find_orphans().await?;
        }
        Ok(Next::Again)
    }

    /// The orphans that are still live, with their paths unless they are deletions.
    pub(crate) fn orphans(&self) -> Result<Vec<(Option<DocPath>, VersionRef)>> {
        let mut live = Vec::new();
        for orphan in tables::values::<Orphan>(&self.db, Table::Orphan.key(())) {
            let version = orphan?.id();
            let row = self.version_row(version)?;
            live.extend(row.is_live().then(|| (row.path().cloned(), version)));
        }
        Ok(live)
    }

    /// Compares the archive with all that this device knows, and then does without each closing that is lost.
    async fn find_orphans(&self) -> Result<()> {
        // An admin may have written the archive anew, and freed those pages.
        self.refresh().await?;
        let (unchecked, standing, passed, cut_short) = self.with(|it| {
            (
                it.archive.unchecked.clone(),
                it.standing_closing(),
                it.passed_closings(),
                it.cut_short(),
            )
        });
        let mut lost = BTreeSet::new();
        for (hash, closing) in passed {
            lost.extend(self.lacks_pages(&[closing]).await?.then_some(hash));
        }
        if let Some((hash, closing, head)) = cut_short.filter(|(hash, ..)| lost.contains(hash)) {
            if self.with(State::may_restate) {
                self.reach.rare("a lost closing had left a gap in this device's chain");
                // Readers apply nothing of these until the gap is filled, and then all at once.
                self.restate(self.omitted(Some(self.me)).await?.0).await?;
                self.bridge_for_others(head, &closing).await?;
            } else {
                lost.remove(&hash);
            }
        }
        let (mut omitted, damaged) = self.omitted(None).await?;
        // Then the admins know what is lost, and write it anew.
        if standing.is_none_or(|(hash, _)| damaged.contains(&hash)) {
            (omitted, lost) = Default::default();
        }
        let mut orphans = Vec::new();
        for orphan in Orphan::all_in(&omitted) {
            orphans.extend(self.version_row(orphan.id())?.is_live().then_some(orphan));
        }
        self.update(|state, update| {
            update.rare.extend(orphans.first().map(|_| "a lost closing had held others' saves"));
            orphans.iter().for_each(|it| update.tx.put(Table::Orphan.key((false, it.id())), it));
            for fact in omitted.iter().flat_map(|record| &record.facts) {
                if let Fact::Version(Version { doc, id, .. }) = *fact {
                    update.tx.put(Table::Unarchived.key(VersionRef { doc, id }), &());
                }
            }
            lost.iter().for_each(|closing| state.archive.forget(update, *closing));
            state.archive.mark_checked(update, &unchecked);
            // The rest of what was lost comes back if this device is made an admin.
            let has_more = !lost.is_empty() || !omitted.is_empty();
            state.doubts.edit(update, |doubts| doubts.found_omissions |= has_more);
            Ok(())
        })
    }

    /// Gives some orphans their successors. One whose content this disk lacks is left to another device.
    async fn adopt_orphans(&self) -> Result<()> {
        self.refresh().await?;
        let due = tables::values::<Orphan>(&self.db, Table::Orphan.key(false));
        let due = due.take(VERSIONS_AT_ONCE).collect::<Result<Vec<_>>>()?;
        let (mut facts, mut left, _reuse) = (Vec::new(), Vec::new(), self.claims.begin_reuse());
        for orphan in &due {
            let Orphan { version, forebears, lacks_content } = orphan;
            let blobs = Vec::from_iter(chunks_of(version).flat_map(Chunk::blobs));
            if !self.version_row(orphan.id())?.is_live() {
                continue;
            } else if !lacks_content && self.unsound(blobs)?.is_empty() {
                facts.push(Fact::Version(self.repeat(version, forebears)?));
            } else if !self.save_again(version, forebears).await? {
                left.push(orphan);
            }
        }
        if !facts.is_empty() {
            self.publish(facts).await?;
        }
        self.update(|_, update| {
            due.iter().for_each(|it| update.tx.remove(Table::Orphan.key((false, it.id()))));
            left.iter().for_each(|it| update.tx.put(Table::Orphan.key((true, it.id())), it));
            update.standing_changed = true;
            Ok(())
        })
    }

    /// Has a device that has since become an admin, and so has archived its orphans, see to their content.
    fn release_orphans(&self) -> Result<()> {
        for (_, version) in &self.orphans()? {
            self.note_shortfalls(
                self.blobs_of(&self.version_row(*version)?)?.into_iter().map(Shortfall::Blob),
            )?;
        }
        self.update(|_, update| {
            for row in tables::rows(&self.db, Table::Orphan.key(())) {
                update.tx.remove(Key(row?.0));
            }
            update.standing_changed = true;
            Ok(())
        })
    }
}
