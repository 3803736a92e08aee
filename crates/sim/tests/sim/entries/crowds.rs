//! Many devices ask to join at once.

use std::collections::BTreeSet;

use cranny_format::{enrolment::Role::Writer, pickup::Anchor};
use cranny_sim::{
    StoreProfile, Verb,
    envelope::{ask_to_join, found, open_and_run},
    simulate,
};
use futures::future::join_all;

use crate::script::secs;

#[test]
fn a_sponsor_puts_the_chain_once_for_a_crowd_and_deletes_it_with_their_invites() {
    simulate(0, async |world| {
        let (process, founder) = found(&world, 1, StoreProfile::default()).await;
        let sponsor = process.machine();
        sponsor.pause();
        let crowd = join_all((1..100).map(|no| ask_to_join(&world, &founder, no, Writer))).await;
        world.sleep(secs(2)).await;
        sponsor.resume();
        world.sleep(secs(20)).await;

        let mut read = Vec::new();
        for (joiner, anchor) in &crowd[..2] {
            world.take_log();
            let space = open_and_run(joiner, anchor.clone()).await;
            let served = world.take_log().into_iter().filter(|it| it.size > Some(1000));
            read.push(BTreeSet::from_iter(served.map(|it| it.request.name)));
            assert!(world.until(secs(30), || space.devices().len() == 100).await);
            joiner.machine().crash();
            world.sleep(secs(1)).await;
        }
        let preface = (&read[0] & &read[1]).pop_first().expect("both read one copy");

        let last_verb = || world.with_ledger(|it| it.of(preface).last().unwrap().request.verb);
        assert_eq!(last_verb(), Verb::Put);
        sponsor.set_wall_offset(8 * 86_400);
        let (_, alone) = ask_to_join(&world, &founder, 100, Writer).await;
        world.sleep(secs(20)).await;
        assert_eq!(last_verb(), Verb::Delete);

        let answer_bytes = |anchor: &Anchor| {
            let name = anchor.joining.as_ref().unwrap().answer().name;
            world.with_ledger(|it| it.of(name)[0].record.as_ref().unwrap().len())
        };
        assert!(answer_bytes(&crowd[0].1) + 3000 < answer_bytes(&alone));
    });
}
