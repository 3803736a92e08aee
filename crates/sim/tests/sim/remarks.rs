//! Remarks of kinds that the engine does not know, as a later release would make them.

use cranny_engine::{Error, Said};
use cranny_format::{
    enrolment::Role::{self, *},
    remark::{Keep, Kind, Remark},
};
use cranny_sim::{Cluster, Node};
use serde::{Deserialize, Serialize};

use crate::script::*;

/// A subject and a word on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Word<const KIND: usize>(pub u8, pub u8);

const KINDS: [(Role, Keep); 4] =
    [(ReadOnly, Keep::Latest), (Writer, Keep::All), (Writer, Keep::Signed), (Admin, Keep::All)];
pub const LATEST: usize = 0;
const ALL: usize = 1;
const SIGNED: usize = 2;
const ADMINS: usize = 3;

impl<const KIND: usize> Remark for Word<KIND> {
    const KIND: Kind = Kind::new(u16::MAX, KINDS[KIND].0, KINDS[KIND].1);
    type Subject = u8;

    fn subject(&self) -> u8 {
        self.0
    }
}

pub async fn say<const KIND: usize>(node: &Node, word: Word<KIND>) -> Result<(), Error> {
    node.insist(async |space| space.remark(&word).await).await
}

pub fn words<const KIND: usize>(node: &Node) -> Vec<(u8, u8)> {
    let said = node.space().remarks::<Word<KIND>>();
    let mut words = Vec::from_iter(said.iter().map(|it| (it.value.0, it.value.1)));
    words.sort();
    words
}

type Heard<const KIND: usize> = Vec<Said<Word<KIND>>>;

fn heard(node: &Node) -> (Heard<LATEST>, Heard<ALL>, Heard<SIGNED>) {
    (node.space().remarks(), node.space().remarks(), node.space().remarks())
}

async fn say_one_of_each(node: &Node, (subject, word): (u8, u8)) {
    say(node, Word::<LATEST>(subject, word)).await.unwrap();
    say(node, Word::<ALL>(subject, word)).await.unwrap();
    say(node, Word::<SIGNED>(subject, word)).await.unwrap();
}

async fn newcomer(cluster: &Cluster, sponsor: &Node) -> Node {
    let joiner = cluster.join(sponsor, ReadOnly).await;
    joiner.sync().await.unwrap();
    joiner
}

#[test]
fn remarks_outlast_their_logs_and_a_rewritten_archive() {
    play(setup(), async |cluster| {
        let (ana, [writer, sleeper, first, second]) = team(cluster, [Writer; 4]).await;
        sleeper.go_away();
        for word in [(1, 9), (1, 5), (2, 7), (2, 7)] {
            say_one_of_each(&writer, word).await;
        }
        assert_eq!(words::<LATEST>(&writer), [(1, 5), (2, 7)]);
        assert_eq!(words::<ALL>(&writer), [(1, 5), (1, 9), (2, 7)]);
        assert_eq!(words::<SIGNED>(&writer), words::<ALL>(&writer));
        assert_eq!(writer.space().remarks_about::<Word<ALL>>(&2).len(), 1);

        revoke(&ana, &first).await;
        assert_eq!(heard(&newcomer(cluster, &ana).await), heard(&writer));
        sleeper.revive();
        sleeper.opened().await.unwrap();
        writer.write("plan", "one").await.unwrap();
        writer.write("plan", "two").await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        compact(cluster, &ana).await;
        revoke(&ana, &second).await;
        assert!(took(cluster, "the archive was rewritten"));
        for node in [newcomer(cluster, &ana).await, sleeper, ana] {
            assert_eq!(heard(&node), heard(&writer), "{node}");
        }
    });
}

#[test]
fn a_remark_that_a_closing_missed_is_forwarded_by_one_who_read_it() {
    play(setup(), async |cluster| {
        let (ana, [writer, witness]) = team(cluster, [Writer; 2]).await;
        ana.go_away();
        let erased = unwritten(cluster, log_of(&writer));
        say_one_of_each(&writer, (1, 1)).await;
        until(cluster, "the witness reads them", || heard(&witness) == heard(&writer)).await;
        writer.go_away();
        witness.go_away();
        lose(cluster, &erased).await;
        ana.revive();
        ana.opened().await.unwrap();
        revoke(&ana, &writer).await;
        assert_eq!(words::<ALL>(&ana), []);

        witness.revive();
        witness.opened().await.unwrap();
        until(cluster, "the admin has them", || heard(&ana) == heard(&witness)).await;
        assert_eq!(words::<SIGNED>(&newcomer(cluster, &ana).await), [(1, 1)]);
    });
}

#[test]
fn a_remark_needs_its_role_and_one_that_claims_a_lesser_is_of_another_kind() {
    play(setup(), async |cluster| {
        let (ana, [writer]) = team(cluster, [Writer]).await;
        assert!(matches!(say(&writer, Word::<ADMINS>(1, 1)).await, Err(Error::Forbidden(_))));
        say(&writer, Word::<ALL>(1, 1)).await.unwrap();
        say(&ana, Word::<ADMINS>(1, 2)).await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert_eq!([&ana, &writer].map(words::<ADMINS>), [[(1, 2)]; 2]);
    });
}
