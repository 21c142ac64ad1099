use super::*;
use crate::plan::{Part, Plan};
use std::collections::BTreeSet;
use zonedb_checker::Detail;

const SMOKE: &str = include_str!("../../../../workloads/smoke.toml");
const WORLD: &str = include_str!("../../../../workloads/world.toml");
const DRIFTMERE: &str = include_str!("../../../../workloads/driftmere.toml");

fn source(text: &str) -> Source {
    Source { text: text.to_owned(), options: Options::default() }
}

#[test]
fn every_workload_in_the_repository_is_valid() {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
    let paths = folder.map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == "toml")).collect();
    assert!(paths.len() >= 9);
    for path in paths {
        source(&std::fs::read_to_string(&path).unwrap())
            .parse()
            .with_context(|| path.display().to_string())
            .unwrap();
    }
}

#[test]
fn a_mistake_at_any_depth_is_an_error_that_names_it() {
    for (right, wrong, named) in [
        ("seed = 1", "seed = 1\nsede = 2", "sede"),
        ("zone_size = 64", "zone_size = 64, depth = 1", "depth"),
        ("roam = 100", "roam = 100\nlink = { rtt = 5 }", "rtt"),
        (r#""move", rate = 3"#, r#""move", rate = 3, bytes = 1"#, "bytes"),
        (r#""move", rate = 3"#, r#""move""#, "rate"),
        (r#""move", rate = 3"#, r#""fly", rate = 3"#, "fly"),
        (r#""inventory""#, r#""inventory", radius = 3"#, "radius"),
        ("fraction = 0.5", "fraction = 0.5, ms = 1", "ms"),
        ("fraction = 0.5", "fraction = 1.5", "fraction"),
        ("fraction = 0.5", "repeat = 2", "every"),
        (r#"role = "gateway""#, r#"role = "gateway", spread = 1"#, "spread"),
        (r#"role = "gateway""#, r#"role = "follower""#, "zone"),
        (r#""crash", role = "gateway""#, r#""slow_net", role = "gateway""#, "ms"),
        (
            r#""crash", role = "gateway""#,
            r#""call", group = "players", with = { call = "move", rate = 1 }"#,
            "rate",
        ),
        (r#""crash", role = "gateway""#, r#""set", group = "players", with = { gold = 1 }"#, "gold"),
        ("zone = [1, 1]", "zone = [3, 1]", "outside"),
        (r#"to = "players""#, r#"to = "nobody""#, "nobody"),
        ("size = [2, 1]", "size = [4, 1]", "size"),
        ("min = 5000", r#"min = 5000, stat = "p50""#, "stat"),
        ("machines = 5", "machines = 5, host_cores = 2", "different hosts"),
        ("machines = 5", "machines = 5, edges = 2", "must be a gateway"),
        ("machines = 5", "machines = 4", "too few"),
    ] {
        assert!(SMOKE.contains(right), "{right}");
        let error = format!("{:#}", source(&SMOKE.replace(right, wrong)).parse().expect_err(wrong));
        let message = error.lines().filter(|line| !line.contains(" | ")).collect::<String>();
        assert!(message.contains(named), "{wrong}: {error}");
    }
}

#[test]
fn scale_rounds_bots_up_and_multiplies_only_the_bounds_on_commits() {
    let options = Options {
        scale: Some(0.1),
        seed: Some(9),
        gateways: Some(7),
        machines: Some(11),
        ..Options::default()
    };
    let tenth = Source { options, ..source(WORLD) }.parse().unwrap();
    assert_eq!(tenth.groups.iter().map(|group| group.count).collect::<Vec<_>>(), [2700, 250, 50]);
    assert_eq!((tenth.expects[0].min, tenth.expects[2].max), (Some(280_000.0), Some(50.0)));
    assert_eq!(
        (tenth.rows[0].count, tenth.seed, tenth.cluster.machines, tenth.cluster.gateways),
        (1_400_000, 9, 11, 7)
    );
    let options = Options { scale: Some(0.0001), ..Options::default() };
    assert_eq!(Source { options, ..source(WORLD) }.parse().unwrap().groups[0].count, 3);
}

#[test]
fn the_seed_decides_the_plan_and_every_group_is_sampled() {
    let members = |seed| {
        let options = Options { seed: Some(seed), ..Options::default() };
        Plan::new(Source { options, ..source(WORLD) }).unwrap().share(Part::WHOLE).members
    };
    let first = members(1);
    assert!(first == members(1) && first != members(2));
    let count = |group, least| first.iter().filter(|bot| bot.group == group && bot.detail >= least).count();
    assert_eq!([0, 1, 2].map(|group| count(group, Detail::Frontiers)), [1000, 1000, 500]);
    assert_eq!([0, 1, 2].map(|group| count(group, Detail::Everything)), [180, 17, 5]);
}

#[test]
fn parts_share_out_the_bots_and_the_audit_and_none_needs_much_of_the_world() {
    let options = Options { scale: Some(0.02), ..Options::default() };
    let plan = Plan::new(Source { options, ..source(DRIFTMERE) }).unwrap();
    let shares: Vec<_> = (0..40).map(|index| plan.share(Part { index, count: 40 })).collect();
    let keys: Vec<_> = shares.iter().flat_map(|share| &share.members).map(|bot| bot.key).collect();
    assert_eq!(
        (keys.len() as u64, keys.iter().collect::<BTreeSet<_>>().len()),
        (plan.bot_count(), keys.len())
    );
    let mut audited: Vec<_> = shares.iter().flat_map(|share| share.audited.clone()).collect();
    audited.sort();
    assert_eq!(audited, plan.grid.shards().collect::<Vec<_>>());
    assert!(shares.iter().all(|share| share.members.len().abs_diff(200) <= 1 && share.recorded.len() < 300));
}

#[test]
fn a_margin_drops_far_logs_but_none_that_the_part_audits() {
    // Its riders go several zones from where they start.
    let plan = Plan::new(source(include_str!("../../../../workloads/borders.toml"))).unwrap();
    let mut share = plan.share(Part { index: 4, count: 10 });
    let all = share.recorded.len();
    plan.narrow(&mut share, 1);
    assert!(share.audited.len() < share.recorded.len() && share.recorded.len() < all);
    plan.narrow(&mut share, 0);
    assert!(share.audited.iter().all(|shard| share.recorded.contains(shard)));
}
