//! Single objects that a store loses or gets back, with nothing else to show for it.

use cranny_engine::StoreErrorKind::Unreachable;
use cranny_format::{Name, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Node, Request, Verb};

use crate::{races::lending::vault_all, script::*};

const DAY: i64 = 86_400;
const FILES: usize = 100;

/// Saves files that each have a blob of their own, and returns the names of those.
async fn save_files(cluster: &Cluster, node: &Node) -> Vec<Name> {
    let puts = on(cluster, Action::Watch, (node, Verb::Put), |it| it.store == 0 && is_content(it));
    for number in 0..FILES {
        node.write(&number.to_string(), number.to_string()).await.unwrap();
    }
    puts.release();
    puts.caught().iter().map(|it| it.name).collect()
}

async fn look(node: &Node) {
    node.insist(async |space| space.look_for_restores().await).await.unwrap();
    node.insist(async |space| space.replenish().await).await.unwrap();
}

/// Takes each of a few names off a store in turn, and gives the admin one pass to put it back.
async fn lose_in_turn(cluster: &Cluster, admin: &Node, names: &[Name]) {
    for name in names.iter().step_by(9) {
        cluster.store(0).poke(*name, None);
        cluster.world().sleep(STALENESS).await;
        for _ in 0..FILES.div_ceil(16) + 1 {
            look(admin).await;
        }
        assert!(cluster.store(0).peek(*name).is_some(), "a pass has missed a lost blob");
    }
}

#[test]
fn one_pass_finds_any_blob_that_a_store_has_lost() {
    play(setup(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        let names = save_files(cluster, &admin).await;
        look(&admin).await;
        lose_in_turn(cluster, &admin, &names).await;
    });
}

#[test]
fn a_lenders_pass_finds_any_vaulted_blob_that_a_store_has_lost() {
    play(setup(), async |cluster| {
        let (lender, []) = team(cluster, []).await;
        save_files(cluster, &lender).await;
        let puts = on(cluster, Action::Watch, (&lender, Verb::Put), is_move);
        let before = cluster.store(0).backup();
        vault_all(&lender).await;
        let is_place = |it: &&Request| {
            let is_gone_before = !before.contains_key(&it.name);
            it.store == 0 && is_gone_before && cluster.store(0).peek(it.name).is_some()
        };
        let places = Vec::from_iter(puts.caught().iter().filter(is_place).map(|it| it.name));
        lose_in_turn(cluster, &lender, &places[..FILES]).await;
    });
}

#[test]
fn a_pass_keeps_its_place_through_restarts_and_an_outage_and_tells_its_age() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let names = save_files(cluster, &admin).await;
        look(&admin).await;
        admin.machine().set_wall_offset(DAY);
        let age = || admin.space().status().scrub_age.map(|it| it.as_secs() as i64 / DAY);
        let is_asked = named(names);
        let on_first = move |it: &Request| it.store == 0 && is_asked(it);
        let refused = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Get), on_first);
        for is_out in [true, false] {
            for _ in 0..2 * FILES.div_ceil(16) {
                // A crash may lose the cursor's last step, unless something has been saved since.
                admin.write("empty", "").await.unwrap();
                admin.start_idle();
                admin.opened().await.unwrap();
                look(&admin).await;
            }
            assert_eq!(age() == Some(0), !is_out);
            refused.release();
        }
        admin.start();
        assert_eq!(writer.space().status().scrub_age, None);
    });
}

#[test]
fn a_look_asks_for_more_only_if_its_pass_is_behind() {
    play(setup(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        let is_blob = named(save_files(cluster, &admin).await);
        look(&admin).await;
        let on_first = move |it: &Request| it.store == 0 && is_blob(it);
        let asked = on(cluster, Action::Watch, (&admin, Verb::Get), on_first);
        admin.space().look_for_restores().await.unwrap();
        assert_eq!(asked.caught().len(), 16);
        admin.machine().set_wall_offset(30 * DAY);
        look(&admin).await;
        assert!(admin.space().status().scrub_age.is_some());
    });
}

#[test]
fn an_old_blob_that_comes_back_between_the_looks_for_late_puts_is_deleted_within_days() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let name = save_files(cluster, &admin).await[FILES / 2];
        let bytes = cluster.store(0).peek(name);
        revoke(&admin, &laptop).await;
        for day in 1..=14 {
            // The next look for late puts is over a month off by now.
            if day == 13 {
                cluster.store(0).poke(name, bytes.clone());
                cluster.world().sleep(STALENESS).await;
            }
            admin.machine().set_wall_offset(day * DAY);
            look(&admin).await;
        }
        assert!(!is_stored(cluster, name));
        assert!(took(cluster, "a store served an old name long after its move"));
    });
}
