//! What a player wrote stays text in the output of every command.

use crate::harness::eventually;
use crate::types::{publish, start};
use serde_json::{Value as Json, json};

const GAME: &str = "import { call, migrate, query, t, table } from 'zonedb';
    export const player = table({ id: t.key(), title: t.string() });
    export const join = call(player, { title: t.string() }, (ctx, { title }) => {
      ctx.insert(player, { id: ctx.key, title });
      return title;
    });
    export const scorn = call(player, {}, (ctx) => ctx.reject(ctx.get(player, ctx.key).title));
    export const me = query({}, (q) => q.from(player).keys(q.caller));";
const MIGRATION: &str = "export const fails = migrate(player, ({ title }) => { throw new Error(title); });";
const TITLE: &str = "squire\u{1b}[2J\u{9b}2J\u{7f}\u{2028}\nforged";

/// The bug door-5.
#[tokio::test]
async fn no_command_prints_a_players_control_characters() {
    let cluster = start(GAME).await;
    let said = async |args: &[&str]| {
        let output = cluster.cli(args).await;
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let joined = said(&["call", "join", &json!({ "title": TITLE }).to_string(), "--as", "7"]).await;
    assert_eq!(serde_json::from_str::<Json>(&joined).unwrap()["value"], TITLE);
    said(&["export", "rows"]).await;
    let mut texts =
        vec![joined, std::fs::read_to_string(cluster.folder().join("rows/player.jsonl")).unwrap()];
    for args in [&["call", "scorn", "--as", "7"][..], &["subscribe", "me", "--once", "--as", "7"], &["log"]] {
        texts.push(said(args).await);
    }
    publish(&cluster, &format!("{GAME}{MIGRATION}")).await;
    let failure = async || Some(said(&["status"]).await).filter(|status| status.contains("squire"));
    texts.extend([eventually("the migration to fail", failure).await, said(&["status", "--json"]).await]);
    for text in texts {
        assert!(text.contains("squire") && !text.contains("\nforged"), "{text:?}");
        assert!(!text.contains(['\u{1b}', '\u{9b}', '\u{7f}', '\u{2028}']), "{text:?}");
    }
}
