//! Two versions under one id. A stolen writer can sign those, and readers may meet them in either order.
//!
//! The id goes to the one that it is a hash of. Failing that it goes to the one that it names as its
//! author, then to the earlier in that author's chain, and then to the higher hash. The other stays in the
//! history as one more parent: an *aside*. What only that one supersedes gets a deletion in its signer's
//! name, which can be undone.

use std::{cmp::Reverse, collections::BTreeSet};

use cranny_format::{
    Format, Hash, VersionId,
    document::{Node, Version},
    encode,
};

use super::{
    State, Update,
    catalogue::{self, VersionBody, VersionRow, file_info},
    facts::Origin,
};
use crate::{
    Db, Result, VersionRef,
    tables::{self, Table},
};

/// What an id stands for once a `second` version has come under it, unless that changes nothing.
pub(super) fn settle(
    update: &mut Update,
    this: VersionRef,
    first: &VersionBody,
    second: VersionBody,
) -> Result<Option<VersionBody>> {
    let is_same = (first.generation, &first.node) == (second.generation, &second.node);
    let is_repeat = is_same && first.parents == second.parents;
    let is_proven = |it: &VersionBody| {
        is_repeat || this.id.proves(this.doc, it.generation, &it.node, &it.parents)
    };
    let rank = |it: &VersionBody| {
        let place = |format| (format >= Format::Three).then_some(Reverse(it.origin.sequence));
        (is_proven(it), this.id.names(it.origin.author).map(place), (!is_same).then(|| digest(it)))
    };
    let takes_id = rank(&second) > rank(first);
    let (mut kept, mut other) =
        if takes_id { (second, first.clone()) } else { (first.clone(), second) };
    let (mut named, mut asides) = (BTreeSet::from_iter(kept.parents.clone()), Vec::new());
    for id in Vec::from_iter(other.parents.extract_if(.., |it| !named.contains(it))) {
        let body = catalogue::read(update, VersionRef { id, ..this })?.body;
        match id == aside_id(&other) || body.is_some_and(|it| aside_id(&it) == id) {
            true => asides.push(id),
            false => delete_in_place_of(update, this, (other.origin, other.generation), id)?,
        }
    }
    if !is_same {
        update.rare.push("two versions had one id");
        let bytes = |node: &Option<Node>| node.as_ref().and_then(file_info).map(|it| it.hash);
        let is_tie =
            is_proven(&kept) == is_proven(&other) && bytes(&kept.node) != bytes(&other.node);
        for body in [other].into_iter().chain(is_tie.then(|| kept.clone())) {
            let aside = VersionRef { id: aside_id(&body), ..this };
            catalogue::put_aside(update, aside, body, kept.origin)?;
            asides.push(aside.id);
        }
    }
    asides.retain(|aside| named.insert(*aside));
    kept.parents.extend(&asides);
    Ok((takes_id || !asides.is_empty()).then_some(kept))
}

/// Deletes what a version that does not get the id `this` names as its parent.
pub(super) fn delete_in_place_of(
    update: &mut Update,
    this: VersionRef,
    (origin, generation): (Origin, u32),
    parent: VersionId,
) -> Result<()> {
    let parents = vec![parent];
    let id = id_from(Hash::of(&encode(&(this, &parents))));
    catalogue::insert(
        update,
        origin,
        &Version { doc: this.doc, id, parents, generation, node: None },
    )
}

impl State {
    /// Whether an id was signed with two contents, and nothing shows which its device's owner saved.
    /// Each is then in the history under an id of its own too.
    pub fn is_disputed(&self, db: &dyn Db, version: VersionRef) -> Result<bool> {
        let body = |id| {
            let row =
                tables::get::<VersionRow>(db, &Table::Version.key(VersionRef { id, ..version }));
            row.map(|row| row.and_then(|it| it.body))
        };
        let Some(kept) = body(version.id)? else { return Ok(false) };
        let (author, aside) = (kept.origin.author, aside_id(&kept));
        let is_in_order =
            version.id.names(author) >= Some(Format::Three) && self.chains.get(author).forked == 0;
        Ok(!is_in_order && kept.parents.contains(&aside) && body(aside)?.is_some())
    }
}

fn digest(body: &VersionBody) -> Hash {
    Hash::of(&encode(&(body.generation, &body.node)))
}

fn aside_id(body: &VersionBody) -> VersionId {
    id_from(digest(body))
}

fn id_from(hash: Hash) -> VersionId {
    VersionId(std::array::from_fn(|at| hash.0[at]))
}
