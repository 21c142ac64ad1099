//! No command deletes or overwrites what it was not asked to.

use super::files::{bare, give, publish};
use super::games::rows;
use super::{stderr_of_failure, stdout};
use crate::harness::{Cluster, take_turn, zonedb};
use std::fs;

const WARES: &str = "export const ware = shared({
    id: t.key(), name: t.string(), price: t.u32().default(1), lore: t.string().optional(),
    stats: t.struct({ weight: t.u8(), speed: t.u8().default(0) }),
});";
const HEADINGS: &str = "id,name,price,lore,stats.weight,stats.speed";

/// `edit` is given each ware's id and cells.
fn sheet(headings: &str, count: u32, edit: impl Fn(u32, &mut Vec<String>)) -> String {
    let line = |id: u32| {
        let mut cells = Vec::from_iter(format!("{id},ware,{id}0,old,3,4").split(',').map(String::from));
        edit(id, &mut cells);
        cells.join(",") + "\n"
    };
    format!("{headings}\n{}", String::from_iter((1..=count).map(line)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_share_that_empties_a_table_or_a_column_must_name_it() {
    let cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, WARES, &[]).await);
    let whole = sheet(HEADINGS, 30, |_, _| {});
    let without =
        |heading, index| sheet(&HEADINGS.replace(heading, ""), 30, |_, cells| _ = cells.remove(index));
    let blank = |index: usize, from| sheet(HEADINGS, 30, |id, cells| cells[index].retain(|_| id < from));
    for (file, text, name, loss) in [
        ("ware.csv", sheet(HEADINGS, 0, |_, _| {}), "ware", "deleted: 30 of 30"),
        ("ware.json", r#"{ "ware": [] }"#.into(), "ware", "deleted: 30 of 30"),
        ("ware.csv", sheet(HEADINGS, 19, |_, _| {}), "ware", "deleted: 11 of 30 rows (keys 20, 21,"),
        ("ware.csv", without(",price", 2), "ware.price", "reset in 30 of 30"),
        ("ware.csv", without(",lore", 3), "ware.lore", "reset in 30 of 30"),
        ("ware.csv", without(",stats.speed", 5), "ware.stats.speed", "reset in 30 of 30"),
        ("ware.csv", blank(1, 1), "ware.name", "reset in 30 of 30"),
        ("ware.csv", blank(2, 2), "ware.price", "reset in 29 of 30"),
    ] {
        stdout(give(&cluster, &["share", "ware.csv"], &whole).await);
        let before = rows(&cluster, "ware").await;
        for flags in [&[][..], &["--check"], &["--discard", "other"]] {
            let refusal = stderr_of_failure(give(&cluster, &[&["share", file], flags].concat(), &text).await);
            assert!(refusal.contains(loss) && refusal.contains(&format!("--discard {name}\n")), "{refusal}");
        }
        assert!(stdout(cluster.cli(&["share", file, "--check", "--discard", name]).await).contains(loss));
        assert_eq!(rows(&cluster, "ware").await, before);
        assert!(stdout(cluster.cli(&["share", file, "--discard", name]).await).contains(loss));
        assert_ne!(rows(&cluster, "ware").await, before);
    }

    // These are ordinary edits: a few losses, which are shown, and defaults that are written out.
    for (text, said) in [
        (sheet(HEADINGS, 20, |_, _| {}), "`ware` deleted: 10 of 30"),
        (blank(2, 29), "`ware.price` reset in 2 of 30 rows (keys 29, 30)"),
        (sheet(HEADINGS, 30, |_, cells| cells[2] = "1".into()), "30 rows"),
    ] {
        stdout(give(&cluster, &["share", "ware.csv"], &whole).await);
        for command in [&["share", "ware.csv", "--check"][..], &["share", "ware.csv"]] {
            let output = stdout(give(&cluster, command, &text).await);
            assert!(output.contains(said), "{output}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_keeps_what_its_folder_had() {
    let _turn = take_turn().await;
    let (world, other) = (Cluster::start_out_of_turn(bare()).await, Cluster::start_out_of_turn(bare()).await);
    let game = "export const chest = table({ id: t.key() });";
    stdout(publish(&world, &format!("{game} export const crate = table({{ id: t.key() }});"), &[]).await);
    stdout(publish(&other, &format!("{game} {WARES}"), &[]).await);
    let out = world.folder().join("out");
    let lines = |file: &str| fs::read_to_string(out.join(file)).map(|text| text.lines().count()).ok();
    for key in 1..=3 {
        stdout(give(&world, &["load", "chest.csv", "--job", &key.to_string()], format!("id\n{key}\n")).await);
        stdout(world.cli(&["export", "out"]).await);
    }
    let chests = || ["earlier/1/chest.jsonl", "earlier/2/chest.jsonl", "chest.jsonl"].map(lines);
    assert_eq!(chests(), [1, 2, 3].map(Some));

    let refusal = stderr_of_failure(other.cli(&["export", out.to_str().unwrap()]).await);
    assert!(refusal.contains("chest.jsonl") && refusal.contains("--replace"), "{refusal}");
    assert_eq!((chests(), lines("ware.jsonl")), ([1, 2, 3].map(Some), None));

    // A table that has gone must not stay beside the rows of a later moment.
    stdout(publish(&world, game, &["--drop", "crate"]).await);
    stdout(world.cli(&["export", "out"]).await);
    assert_eq!(["crate.jsonl", "earlier/3/crate.jsonl"].map(lines), [None, Some(0)]);
    stdout(other.cli(&["export", out.to_str().unwrap(), "--replace"]).await);
    assert_eq!(["chest.jsonl", "earlier/4/chest.jsonl"].map(lines), [Some(0), None]);

    let designers = other.folder().join("shared-tables.json");
    fs::write(&designers, "{}").unwrap();
    assert!(stderr_of_failure(other.cli(&["export", "."]).await).contains("shared-tables.json"));
    assert_eq!(fs::read_to_string(designers).unwrap(), "{}");
}

#[test]
fn bindings_replace_only_bindings() {
    let folder = tempfile::tempdir().unwrap();
    let game = "import { t, table } from 'zonedb'; export const chest = table({ id: t.key() });";
    fs::write(folder.path().join("index.ts"), game).unwrap();
    for language in ["typescript", "csharp", "rust"] {
        let generate = |out| {
            zonedb()
                .args(["generate", "--lang", language, "--out", out])
                .current_dir(&folder)
                .output()
                .unwrap()
        };
        assert!(stderr_of_failure(generate("index.ts")).contains("left alone"));
        assert_eq!(fs::read_to_string(folder.path().join("index.ts")).unwrap(), game);
        stdout(generate("bindings"));
    }
}
