//! What a person does now and then: going back in history, travelling, and using a card.

use cranny_format::enrolment::Role;
use rand::{RngExt, seq::IndexedRandom};

use super::{Run, is_ready};
use crate::{NOW, Node};

#[derive(Clone, Copy, Debug)]
pub(super) enum Errand {
    /// Lists a path's history, and brings one version back.
    Restore,
    /// Brings the whole space back to an earlier moment.
    Rewind,
    /// A thief changes files on a stolen device. It is revoked, and its changes are taken back.
    Undo,
    /// A device leaves or, if one has left, is let back in under its old tag.
    Travel,
    /// A device makes a card or cancels it, or somebody uses one.
    Card,
}

/// The most changes that one thief makes.
const THIEF_CHANGES_MAX: usize = 4;

impl Run {
    /// Starts an errand, and describes it. `None` means that it does not apply just now.
    pub(super) fn run_errand(&mut self, errand: Errand) -> Option<String> {
        match errand {
            Errand::Restore => {
                let node = self.pick_ready(Role::Writer)?;
                let files = node.space().revisions().flatten().filter(|it| it.file.is_some());
                let version = files.collect::<Vec<_>>().choose(&mut self.rng)?.version;
                let detail = format!("{node} {version:?}");
                self.attempt(async move { node.restore_version(version).await });
                Some(detail)
            }
            Errand::Rewind => {
                let node = self.pick_ready(Role::Writer)?;
                let ago = self.rng.random_range(0..=self.world.now().as_secs());
                let (moment, remove_newer) = (self.world.wall() - ago, self.rng.random());
                let detail = format!("{node} by {ago} s, removing newer files: {remove_newer}");
                self.attempt(async move { node.rewind(moment, remove_newer).await });
                Some(detail)
            }
            Errand::Undo => self.tamper_and_undo(),
            Errand::Travel => self.readmit().or_else(|| self.travel()),
            Errand::Card => self.handle_card(),
        }
    }

    fn tamper_and_undo(&mut self) -> Option<String> {
        let admin = self.pick(|node| is_ready(node, Role::Admin) && !node.is_leaving())?;
        let known = admin.space().devices();
        let stolen = self.pick(|node| {
            let is_other = |id| id != admin.id() && known.iter().any(|device| device.id == id);
            is_ready(node, Role::Writer) && !node.is_leaving() && is_other(node.id())
        });
        let stolen = stolen.filter(|node| self.can_be_stolen(node, Role::Writer))?;
        stolen.mark_stolen();
        let (count, entries) = (self.rng.random_range(1..=THIEF_CHANGES_MAX), stolen.entries());
        let mut changes = Vec::new();
        for number in 0..count {
            let path = entries.choose(&mut self.rng).map(|entry| entry.path.to_string());
            let (path, other) = (path.unwrap_or_default(), format!("thief/{number}.txt"));
            changes.push((self.rng.random_range(0..4), path, other));
        }
        let wait = self.draw_span();
        let detail = format!("{stolen} makes {changes:?}; {admin} undoes them after {wait:?}");
        self.attempt(async move {
            for (kind, path, other) in changes {
                // Whichever of these fail, the rest are undone.
                let _ = match kind {
                    1 if !path.is_empty() => stolen.write(&path, other).await,
                    2 if !path.is_empty() => stolen.rename(&path, &other).await,
                    3 if !path.is_empty() => stolen.delete(&path).await,
                    _ => stolen.write(&other, "planted").await,
                };
            }
            admin.revoke_all(std::slice::from_ref(&stolen), Some(0)).await?;
            admin.world().sleep(wait).await;
            admin.undo(&stolen).await
        });
        Some(detail)
    }

    fn handle_card(&mut self) -> Option<String> {
        let cards = self.cluster.history().cards.clone();
        let has_card = |node: &Node| node.device().is_some_and(|id| cards.contains_key(&id));
        let holder = self.pick(|node| has_card(node) && !node.is_leaving());
        let (node, act) = match (holder, self.rng.random_range(0..8)) {
            (Some(node), 0) => {
                let device = node.clone();
                self.attempt(async move { device.cancel_card().await });
                (node, "cancels its card")
            }
            (Some(node), 1..5) => {
                let (device, card) =
                    (node.clone(), cards[&node.id()].choose(&mut self.rng)?.clone());
                let since = *[NOW, NOW, Some(0), None].choose(&mut self.rng)?;
                self.chosen.insert(node.id());
                self.attempt(async move { device.use_card(&card, since).await });
                (node, "has a card used")
            }
            _ => {
                let node = self.pick_honest(Role::ReadOnly)?;
                let device = node.clone();
                self.attempt(async move { device.make_card(&[]).await });
                (node, "makes a card")
            }
        };
        Some(format!("{node} {act}"))
    }

    fn travel(&mut self) -> Option<String> {
        let node = self.pick(|node| is_ready(node, Role::ReadOnly) && !node.is_leaving())?;
        self.travellers.push((node.clone(), node.space().status().role));
        let detail = format!("{node} sets out");
        self.attempt(async move { node.travel().await });
        Some(detail)
    }

    fn readmit(&mut self) -> Option<String> {
        let is_back = |(node, _): &(Node, Role)| node.has_left() && !node.is_leaving();
        let at = self.travellers.iter().position(is_back).filter(|_| self.has_room())?;
        let (node, role) = self.travellers[at].clone();
        let sponsor = self.pick(|other| is_ready(other, role) && !other.is_leaving())?;
        self.travellers.remove(at);
        let (cluster, detail) = (self.cluster.clone(), format!("{sponsor} lets {node} back in"));
        self.attempt(async move { cluster.readmit(&sponsor, &node, role).await });
        Some(detail)
    }
}
