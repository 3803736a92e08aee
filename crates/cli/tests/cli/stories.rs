//! Drawn stories that end in `revoke`, judged from outside: after `done`, nothing that the user meant
//! fetches anything new, and everything else does. `STORY_SEEDS=A..B` plays others.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::harness::{Device, World, field, lines, until};

const SPACES: [&str; 2] = ["news", "legal"];

/// A colleague's device.
struct Computer {
    device: Device,
    name: String,
    /// For each space that it is in, the computer that let it in, unless an admin did.
    spaces: BTreeMap<&'static str, Option<usize>>,
    is_revoked: bool,
}

struct Story {
    world: World,
    rng: StdRng,
    /// The admin that revokes, and the one that does things behind its back.
    desk: Device,
    office: Device,
    computers: Vec<Computer>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let world = World::new();
        let (desk, office) = (world.device("ana/desk"), world.device("ben/office"));
        for space in SPACES {
            world.create(&office, space);
            office.admit(&desk, space, "--admin", "");
        }
        Self { world, rng: StdRng::seed_from_u64(seed), desk, office, computers: Vec::new() }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> Option<T> {
        choices.choose(&mut self.rng).copied()
    }

    fn those(&self, test: impl Fn(usize, &Computer) -> bool) -> Vec<usize> {
        let all = self.computers.iter().enumerate();
        all.filter(|(at, it)| !it.is_revoked && test(*at, it)).map(|(at, _)| at).collect()
    }

    fn buy(&mut self, member: &str) -> usize {
        let (at, name) = (self.computers.len(), self.pick(&["laptop", "phone"]).unwrap());
        let device = self.world.unnamed(&at.to_string());
        device.ok(&format!("init {name} --member {member}"));
        let (name, spaces) = (format!("{member}/{name}"), BTreeMap::new());
        self.computers.push(Computer { device, name, spaces, is_revoked: false });
        at
    }

    fn let_in(&mut self, at: usize, space: &'static str, sponsor: Option<usize>) {
        let joiner = &self.computers[at];
        eprintln!("{at} ({}) joins {space} through {sponsor:?}", joiner.name);
        match sponsor {
            Some(by) => self.computers[by].device.admit(&joiner.device, space, "--mine", ""),
            None => self.office.admit(&joiner.device, space, "", ""),
        }
        self.computers[at].spaces.insert(space, sponsor);
    }

    fn has_let_anyone_in(&self, at: usize) -> bool {
        self.computers.iter().any(|it| it.spaces.values().any(|by| *by == Some(at)))
    }

    fn step(&mut self) {
        let space = self.pick(&SPACES).unwrap();
        let insider = self.pick(&self.those(|_, it| it.spaces.contains_key(space)));
        let outsider = self.pick(&self.those(|_, it| !it.spaces.contains_key(space)));
        match (self.rng.random_range(0..7), insider, outsider) {
            (0 | 1, Some(by), _) => {
                let member = self.computers[by].name.split('/').next().unwrap().to_owned();
                let new = self.buy(&member);
                self.let_in(new, space, Some(by));
            }
            (2 | 3, _, Some(at)) => self.let_in(at, space, None),
            (4, Some(at), _) if !self.has_let_anyone_in(at) && self.is_admins(at) => {
                eprintln!("{at} leaves {space}");
                self.computers[at].device.ok(&format!("forget {space} --force"));
                self.let_in(at, space, None);
            }
            (5, Some(at), _)
                if !self.has_let_anyone_in(at) && self.those(|_, _| true).len() > 1 =>
            {
                eprintln!("{at} is revoked, long before");
                self.revoke_to_the_end(&self.office, at, &self.computers[at].name, "now");
                self.computers[at].is_revoked = true;
            }
            _ => {
                let member = self.pick(&["cy", "di"]).unwrap();
                let new = self.buy(member);
                self.let_in(new, space, None);
            }
        }
        if self.rng.random_bool(0.3) {
            self.desk.ok("sync");
        }
    }

    /// Whether only admins have let a computer in.
    fn is_admins(&self, at: usize) -> bool {
        self.computers[at].spaces.values().all(Option::is_none)
    }

    /// Types a name, and if that is refused, the ids that the refusal gives for the right device.
    fn revoke_to_the_end(&self, by: &Device, at: usize, name: &str, since: &str) {
        let revoke =
            |who: &str| by.run(&format!("--json revoke {who} --since {since} --timeout 5m"));
        let own = self.computers[at].device.run("--json devices");
        let own = lines(&own.out).into_iter().find(|it| it["this_device"] == true);
        let mut ended = revoke(name);
        if ended.err.contains("could be") {
            let own = own.expect("a name that is refused has revoked nobody");
            let groups = ended.err.split("id ").filter_map(|rest| rest.split_once(')'));
            let is_its = |ids: &&str| ids.contains(&own["id"].as_str().unwrap()[..8]);
            let ids = groups.map(|(ids, _)| ids).find(is_its).expect(&ended.err).to_owned();
            ended = revoke(&ids);
        }
        assert_eq!(ended.status, Some(0), "{ended:#?}");
        assert_eq!(field(&lines(&ended.out), "state"), ["pending", "cut-off", "done"]);
    }

    /// Whether a computer is the lost one, or came into a space through it.
    fn goes(&self, at: usize, space: &str, lost: usize) -> bool {
        let sponsor = |at: &usize| *self.computers[*at].spaces.get(space)?;
        std::iter::successors(Some(at), sponsor).any(|it| it == lost)
    }
}

fn play(seed: u64) {
    eprintln!("seed {seed}");
    let mut story = Story::new(seed);
    let _office = story.office.daemon();
    (0..story.rng.random_range(3..7)).for_each(|_| story.step());
    let lost = story.pick(&story.those(|_, _| true)).unwrap();
    let full_name = story.computers[lost].name.clone();
    let name = story.pick(&[&full_name[..], &full_name[3..]]).unwrap();
    let [is_asking, is_running, is_offline, is_stopped] =
        [0.4, 0.4, 0.3, 0.3].map(|p| story.rng.random_bool(p));
    eprintln!("{lost} is lost as {name}: {:?}", [is_asking, is_running, is_offline, is_stopped]);
    let Story { world, desk, office, computers, .. } = &story;
    let is_alone = computers.iter().filter(|it| it.name.ends_with(name)).count() == 1;
    let other = SPACES.into_iter().find(|space| !computers[lost].spaces.contains_key(space));
    if let Some(space) = other.filter(|_| is_asking && is_alone) {
        // Its request to join waits for the desk, which runs nothing yet.
        let invite = &desk.json(&format!("invite {space}"))[0]["invite"];
        let join = format!("join {} {space} --timeout 2s", invite.as_str().unwrap());
        computers[lost].device.exits(75, &join);
    }
    let _desk = (is_running && !is_asking).then(|| desk.daemon());
    if is_offline && is_alone {
        world.set_outage(true);
        desk.exits(75, &format!("revoke {name} --since 1h --timeout 2s"));
        world.set_outage(false);
    }
    if is_stopped && is_alone {
        desk.start(&format!("--json revoke {name} --since 1h")).wait_for("state");
    }
    story.revoke_to_the_end(desk, lost, name, "1h");

    SPACES.iter().for_each(|space| office.write(&format!("{space}/after.txt"), "new"));
    office.ok("sync");
    desk.ok("sync");
    for (at, computer) in computers.iter().enumerate() {
        for space in SPACES {
            let is_in = computer.spaces.contains_key(space)
                && !computer.is_revoked
                && !story.goes(at, space, lost);
            let fetches = || {
                computer.device.run(&format!("sync {space} --timeout 10s"));
                computer.device.read(&format!("{space}/after.txt")).is_some()
            };
            match is_in {
                true => until(&format!("{at} to fetch from {space}"), fetches),
                false => assert!(!fetches(), "{at} fetches from {space} after `done`"),
            }
        }
    }
}

fn play_every_other(parity: u64) {
    let seeds = std::env::var("STORY_SEEDS").unwrap_or_else(|_| "0..4".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).filter(|it| it % 2 == parity).for_each(play);
}

#[test]
fn even_stories_put_out_whom_the_user_meant_and_nobody_else() {
    play_every_other(0);
}

#[test]
fn odd_stories_put_out_whom_the_user_meant_and_nobody_else() {
    play_every_other(1);
}
