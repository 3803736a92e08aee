//! The recovery kit after the founder's device was stolen.

use cranny_engine::{Error, Space, Stage};
use cranny_format::{
    DeviceTag,
    code::Kit,
    enrolment::{Profile, Role},
    keys::DeviceKeys,
};
use cranny_sim::{Cluster, Setup, simulate};

use crate::script::secs;

#[test]
fn limit_with_no_guidepost_only_a_signpost_leads_the_kit_past_a_stolen_founders_grants() {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup::default()).await;
        let founder = cluster.node(0);
        let deputy = cluster.join(&founder, Role::Admin).await;
        founder.write("plan.txt", "meet at noon").await.unwrap();
        world.sleep(secs(60)).await;
        deputy.revoke(&founder).await.unwrap();
        deputy.reach(&founder, Stage::Done).await;
        let (kit, signpost) = (cluster.kit(), deputy.space().signpost().unwrap());
        deputy.crash();

        let (kit_keys, issuer) = (DeviceKeys::new(kit.secret.clone()), kit.signpost.issuer);
        let pair = kit_keys.pair(&issuer);
        // A space that an earlier release founded has no guideposts.
        let grants = (1..4).map(|number| pair.grant(issuer.id(), kit_keys.id(), number));
        for name in grants.chain([kit_keys.first_guidepost().place().name]) {
            world.stores().iter().for_each(|store| store.poke(name, None));
        }
        world.sleep(secs(5)).await;

        let recover = async |text: String| {
            let process = world.add_machine().boot();
            let profile =
                Profile { device: "new".into(), member: "ana".into(), tag: DeviceTag([9; 8]) };
            let env = process.env();
            let read = async move {
                let space = Space::recover(env, profile, Kit::read(&text)?).await?;
                space.refresh().await?;
                space.read(space.entry(&"plan.txt".parse()?)?.unwrap().version).await
            };
            process.run(read).await.unwrap()
        };
        assert!(matches!(recover(kit.to_string()).await, Err(Error::Invalid(_))));
        // As a word processor leaves it.
        let typed = signpost.to_string().to_uppercase().replace('-', "\u{2013}\r\n");
        let both = format!("{kit}\n\nThe signpost-code of March:\n{typed}");
        assert_eq!(recover(both).await.unwrap(), b"meet at noon");
    });
}
