//! Nothing is put in a log that its readers would refuse for its size.

use std::ops::Range;

use cranny_engine::{Change, Error, Outcome, Target};
use cranny_format::{
    DocPath,
    enrolment::Role::{self, *},
    remark::{Keep, Kind, Remark},
};
use cranny_sim::{Action, Cluster, Node, Verb, simulate};
use serde::{Deserialize, Serialize};

use crate::script::*;

#[derive(Serialize, Deserialize)]
struct Long(Vec<u8>);

impl Remark for Long {
    const KIND: Kind = Kind::new(u16::MAX, Role::Writer, Keep::All);
    type Subject = ();

    fn subject(&self) {}
}

/// Saves folders whose paths take about 4 kB each.
async fn save_deep(
    node: &Node,
    numbers: Range<usize>,
    is_tied: bool,
) -> Result<Vec<Outcome>, Error> {
    let (deep, knot) = (vec!["d".repeat(250); 16].join("/"), Vec::from_iter(0..numbers.len()));
    let path = |number| DocPath::new(&format!("{deep}/{number}")).unwrap();
    let changes = numbers.map(|it| Change { base: Vec::new(), target: Target::Folder(path(it)) });
    let (changes, knots) = (Vec::from_iter(changes), Vec::from_iter(is_tied.then_some(knot)));
    node.call(async move |space| space.save_tied(changes, &knots, || Ok(()), |_| [].into()).await)
        .await
}

#[test]
fn a_remark_that_is_too_large_is_refused_and_hides_no_later_save() {
    play(setup(), async |cluster| {
        let (ana, [ben]) = team(cluster, [Writer]).await;
        let said = ana.call(async |space| space.remark(&Long(vec![0; 70_000])).await).await;
        ana.write("plan", "a source").await.unwrap();
        sees(cluster, &ben, "plan").await;
        assert!(matches!(said, Err(Error::Invalid(_))), "{said:?}");
    });
}

#[test]
fn a_save_of_more_than_a_manifest_holds_leaves_the_rest_for_the_next() {
    simulate(0, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let outcomes = save_deep(&cluster.node(0), 0..9000, false).await.unwrap();
        let saved = outcomes.iter().take_while(|it| it.is_ok()).count();
        assert!((7000..8000).contains(&saved), "{saved}");
        assert!(outcomes[saved..].iter().all(|it| it.as_ref().err() == Some(&Error::NO_ROOM)));
        let rest = save_deep(&cluster.node(0), saved..9000, false).await.unwrap();
        assert!(rest.iter().all(Result::is_ok));
    });
}

#[test]
fn no_more_is_queued_than_one_entry_can_carry_into_the_next_epoch() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, setup()).await;
        let ana = cluster.node(0);
        ana.write("plan", "").await.unwrap();
        let entry = on(cluster, Action::Defer, (&ana, Verb::Put), named(log_of(&ana)));
        let second = async {
            caught(cluster, &entry, 1).await;
            let outcome = tokio::time::timeout(secs(1), save_deep(&ana, 8000..16_000, true)).await;
            entry.release();
            outcome.expect("it is not queued")
        };
        let (first, second) = futures::join!(save_deep(&ana, 0..8000, true), second);
        assert!(first.is_ok() && second.is_err_and(|it| it.is_waiting()));
        assert!(save_deep(&ana, 8000..16_000, true).await.is_ok());
    });
}
