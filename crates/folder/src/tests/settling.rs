//! Drawn runs in which conflicts are settled in each way that the manual names, among restores and
//! repacks. After each step the folders are exactly as its user left theirs.

use rand::{RngExt, seq::IteratorRandom};

use super::{parting::expect_kept, past::moment, *};
use crate::Rewind;

#[test]
fn nothing_changes_but_what_a_user_changes() {
    random::seeds().for_each(|seed| simulate(seed, async |world| work(&world, seed).await));
}

async fn work(world: &World, seed: u64) {
    let mut rng = world.fork_rng();
    let a = Desk::create(world).await;
    let b = a.invite(Role::Writer, Selection::all()).await;
    ["one", "two", "three"].iter().for_each(|name| a.write(name, format!("\0{name}")));
    a.write("filler", noise(1, 600_000));
    a.sync().await;
    a.remove("filler");
    sync_all(&[&a, &b]).await;
    let mut past = Vec::new();
    for step in 0..25 {
        let (user, other) = if rng.random() { (&a, &b) } else { (&b, &a) };
        let fresh = format!("file-{step}");
        let name = user.names().into_iter().choose(&mut rng).unwrap_or(fresh.clone());
        let (mut expected, kind) = (user.tree(), rng.random_range(0..12));
        println!("seed {seed}, step {step}: {kind} on {name} in {expected:?}");
        match kind {
            _ if expected.is_empty() => user.write(&name, format!("\0{step}")),
            0..4 => settle_a_conflict([user, other], &name, &fresh, &mut rng).await,
            4 => {
                user.rename(&name, &fresh);
                other.rename(&name, &format!("other-{step}"));
                sync_all(&[user, other]).await;
                assert_eq!(user.tree().len(), expected.len() + 1);
            }
            5 => user.write(&name, format!("\0{step}")),
            6 => user.rename(&name, &fresh),
            7 => {
                user.remove(&name);
                sync_all(&[user, other]).await;
                other.restore(&path(&name), None).await.unwrap();
                user.sync().await;
                assert_eq!(user.tree(), expected);
            }
            8 => {
                let history = user.history(&path(&name), false).await.unwrap();
                let files = history.into_iter().filter(|one| one.file.is_some());
                let version = files.choose(&mut rng).unwrap().version;
                let bytes = user.space().read(version).await.unwrap();
                user.restore(&path(&name), Some(&version.id.to_string())).await.unwrap();
                expected.insert(name, String::from_utf8(bytes).unwrap());
                assert_eq!(user.tree(), expected);
            }
            9 | 10 => {
                let Some((moment, then)): Option<&(u64, BTreeMap<String, String>)> =
                    past.iter().choose(&mut rng)
                else {
                    continue;
                };
                let (name, text) = then.iter().choose(&mut rng).unwrap();
                let scope = (kind == 9).then(|| path(name));
                user.rewind(Rewind { scope, moment: *moment, remove_newer: true }).await.unwrap();
                expected.insert(name.clone(), text.clone());
                assert_eq!(user.tree(), if kind == 9 { expected } else { then.clone() });
            }
            _ => {
                b.space().publish_view().await.unwrap();
                world.sleep(PATIENCE * 1001).await;
                past.clear();
                a.space().compact().await.unwrap();
                if rng.random() {
                    b.remove(&name)
                } else {
                    b.rename(&name, &fresh)
                }
                expect_kept(&b, &a).await;
            }
        }
        expect_kept(user, other).await;
        assert_eq!([a.status().conflicts, b.status().conflicts], [[], []]);
        let now = moment(user).await;
        past.extend(Some((now, user.tree())).filter(|(_, tree)| !tree.is_empty()));
    }
}

async fn settle_a_conflict(
    [user, other]: [&Desk; 2],
    name: &str,
    fresh: &str,
    rng: &mut impl RngExt,
) {
    user.write(name, format!("\0the user's {fresh}"));
    other.write(name, format!("\0the other's {fresh}"));
    sync_all(&[user, other]).await;
    let copy = user.status().conflicts[0].path.to_string();
    match rng.random_range(0..6) {
        0 => user.remove(&copy),
        1 => user.rename(&copy, fresh),
        2 => user.rename(&copy, name),
        3 => {
            user.rename(name, fresh);
            user.rename(&copy, name);
        }
        way => {
            user.write(&copy, format!("\0both of {fresh}"));
            user.write(name, format!("\0both of {fresh}"));
            expect_kept(user, other).await;
            if way == 4 { user.remove(&copy) } else { user.rename(&copy, name) }
        }
    }
}
